# A stopped job refuses the one member that its record names

**Found by** an independent model-run repetition of the fault check.

**Symptom.** Member 0 was killed, and the three others got SIGTERM. After `stop`, they were paused while
member 0 restarted. It exited with 4, they left without a hand-over, and the commit was lost with their
disks.

**Cause.** The generation's record has one member's address. Its closed port proves that no step runs,
but the restarted agent and `stop` also take it as proof that no leaving host waits.

**Fix.** None yet, and none was attempted. Admitting the agent is not enough: as coordinator it would
not know of the paused hosts either. The record, or the agent's own manifest, must name enough members.

**Test.** `test_recorded_member_is_admitted_while_the_others_may_be_leaving` in
`tests/cluster/test_stopped_job.py`, an expected failure.
