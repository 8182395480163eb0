# A member with a blocked disk stalled its generation until the progress timeout

**Found by** the fault campaign's check that the progress timeout starts no recovery, in
`freeze_coordinator_disk`. The scenario had passed before, because it allows 150 s.

**Symptom.** The frozen coordinator resigned after 8 s. Its successor adopted the generation, in which the
frozen host was still a member, and ended it only after "no progress in training for 20 s". With the default
timeouts that is a pause of 135 s.

**Cause.** The heartbeats of that host said that it cannot train, but only the choice of the next members
read them. No rule applied to the running generation.

**Fix.** `handle_blocked_member` ends a generation that has stalled for two host timeouts while a member
reports that it cannot train. The reason names the host and its directory.

The rule does not apply where waiting may keep steps that a recovery would lose for nothing: if too few other
hosts remain, if the hosts share a disk as in `train`, or during a stop or a signal. The progress timeout
still ends those generations.

**Failed attempt.** The rule first came after the one that lets an adoption continue. But the adoption itself
waits for the frozen host, so it still ended at the progress timeout.

**Test.** `tests/cluster/test_blocked_members.py`; the scenarios `freeze_coordinator_disk` and
`freeze_member_disk`.

**Cost.** A disk that blocks for between 15 s and the progress timeout, and then continues, now costs the steps
since the last commit.
