# `recovery_count` omitted a host that was lost during a planned change

**Found by** [a fault run with a change of the plan](../design/size-limits.md#a-shift-of-the-hot-ids).

**Symptom.** A member was killed while the hosts restored for a join or another plan. The job continued correctly, and ended with `recovery_count: 0`.

**Cause.** A generation counted as a recovery only if the previous one had begun to train.

**Fix.** The coordinator remembers that training stopped for a change. If that attempt ends, and a member that had trained is absent without a signal, the next generation is a recovery.

Counting every failed restore was rejected. It would count an infeasible plan, a signal, a newcomer that never joins, and each repetition of one recovery.

**Cost.** As after any recovery, that generation evaluates after its last commit, not during it.

**Open.** A successor of the coordinator does not know that the interrupted restore was planned. That needs a field in the stored generation record, and a record of which absent hosts had a signal.
A host whose loss is detected between the stop and the first attempt interrupts no generation, and does not count either.

**Test.** `test_host_that_is_lost_during_a_join_counts_as_a_recovery` in `tests/cluster/test_agents.py`. Its case of the coordinator is the expected failure.
