# Hosts of the longer history were ignored as spares, and released

**Found by** an independent model-run test of the core under faults. 0.4.0 has the bug.

**Symptom.** etcd was emptied, and new hosts started at step 0. The hosts of the reported step 1752 returned with
`--workers 0`, got SIGTERM and exited after 0.6 s. The remaining disks had step 248.

**Cause.** [Histories](commit-histories.md) were compared only when a generation began, and a spare begins none. A leaving
spare was released because the running generation's commit was redundant, which says nothing about another history.

**Fix.** A heartbeat has the step of the head on its disk. For agents outside the generation with more steps than its head,
the coordinator reads the inventories in the background. If they have a complete commit, the generation stops, and the next
one chooses as always. Such an agent is not released until the job has its step, unless its commit is of another job.

**Test.** `tests/checkpoint/test_longer_histories.py`.

**Notes.** Ending the generation at the first such heartbeat was rejected: one stale spare with too few pieces would stop a
healthy job. A set of agents ends at most one generation, since the next may be unable to reach them. With `commit.url`
none is ended, because two histories are refused there. Cost: one planned change of generation, and a heartbeat field.
