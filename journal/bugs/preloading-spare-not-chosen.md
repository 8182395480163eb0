# One spare preloaded, and another replaced the member

**Found by** the project, in [the last run at full size](../design/final-check.md).

**Symptom.** A member was destroyed. One of two spares began to preload its shards 2 s later. After 12 s the other spare became the member, and loaded them from the start.

**Cause,** by reading and from the hosts' counters. The choice itself was not recorded. Spares are ranked by their CPU slowdown, which includes steal time, and an idle
machine shows almost none. The preload raised its host's steal time from 3% to 45%, so the idle spare, which was as slow, ranked first.

**Fix.** The hosts of the latest preload rank before other spares, until the next generation begins. Stragglers and failed disks still rank last.

**Test.** `tests/cluster/test_preloading_spare.py`. The run was not repeated, and would have gained little: a slow survivor finished its rollback 1 s before the spare.

**Cost.** A spare that becomes slow during its preload is still chosen.
