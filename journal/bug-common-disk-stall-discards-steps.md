# A disk stall on most members discarded the steps since the last commit

**Found by** an independent model-run review of the cluster's fixes. The disks of three of four members blocked within
one second, for 25 s. Training paused at step 1308 and resumed at 633, although all four kept their rows.

**Cause.** [The rule for a blocked member](bug-frozen-member-stalls-generation.md) counted the hosts that had yet to
report their blocked disk as remaining, so the first report ended the generation. At the end of such a stall, the last
report would have done the same.

**Fix** (`can_recover_without_stalled_disks`). A host does not count if a write of its status file has taken half a host
timeout within the last two. The generation also continues if a recovery cannot succeed: if three members are stalled and
there is no `commit.url`, or if most hosts are.

**Cost.** Such disks that never recover are left out only after the progress timeout, as in 0.4.0.

**Tests.** The two tests of stalls in `tests/cluster/test_common_faults.py`.
