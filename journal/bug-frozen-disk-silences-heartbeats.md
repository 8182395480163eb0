# A host with a frozen disk falls silent when its generation ends (open)

**Found by** reading, during [the fix for common disk stalls](bug-common-disk-stall-discards-steps.md).

**Symptom.** With the event log on the frozen file system, we froze a member's and the coordinator's disk twice each in
a job of 4 hosts. The others committed again after 14 to 32 s on an overloaded machine, with the reference's digests.
But `status` then listed the frozen host neither as a member nor as a spare, and no longer named its disk.

**Cause.** The heartbeat thread aborts the generation, and `GenerationExecutor.abort` appends `training_paused` to the
event log. The fault campaign does not see this, because it keeps each event log outside of the host's disk.

**Not fixed.** Logging in another thread is a small change, which we did not try. The silence keeps such a host out of
the next generation. If the generation ended for another cause, its heartbeats would offer it as a member until it
reports its disk, after up to 15 s. `can_recover_without_stalled_disks` also assumes the silence.

**Test.** `tests/cluster/test_blocked_event_log.py`, which is expected to fail.
