# A broken link that no step used kept every host from joining

**Found by** an independent model-run test of large clusters. On the grid route, one link between two members broke
and training continued. A healthy new host then stayed a spare, and nothing named the link.

**Cause.** The probe before a join selected a running member for a back-off, which has no effect on it. The
coordinator alternated between the probe and the exclusion.

**Fix** (`rules/joins.py`). The job stops at a commit, and the next generation has the new hosts and lacks one of
the pair. If that would cost more members than it adds, the new hosts stay spares. `status` and a `waiting` event
name the link of every host that a probe leaves out.

**Cost.** Such a join has no preload.

**Tests.** `test_broken_link_before_a_join_never_selects_a_running_member` and the one after it in
`tests/cluster/test_member_choice.py`.
