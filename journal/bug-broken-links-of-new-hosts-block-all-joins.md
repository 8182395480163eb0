# Two new hosts that could not reach one member blocked all joins

**Found by** an independent model-run test of large clusters. A third new host without any fault never joined.

**Cause.** The member had the most broken links, so the probe [selected
it](bug-unused-broken-link-blocks-all-joins.md), without effect.

**Fix.** For a broken link between a member and a joining host, the joining host is left out.

**Test.** `test_broken_link_before_a_join_never_selects_a_running_member` in `tests/cluster/test_member_choice.py`.
