# A host with a frozen disk fell silent when its generation ended

**Found by** reading, during [the fix for common disk stalls](bug-common-disk-stall-discards-steps.md).

**Symptom.** With the event log on the frozen file system, `status` listed the host neither as a member nor as a spare,
and no longer named its disk.

**Cause.** The heartbeat thread aborts the generation, and `GenerationExecutor.abort` appends `training_paused` to the
event log. The coordinator's control loop [blocked in the same way](bug-blocked-adoption-ignores-signals.md).

**Fix.** `EventLog` writes in its own thread, in order. A caller waits up to 1 s for its write, and not at all while an
earlier one is overdue. The agent waits for all writes before it exits.

**Cost.** Until it reports its disk, after 15 s by default, such a host can be chosen for another generation, which
then stalls until that report.

**Test.** `tests/cluster/test_blocked_event_log.py`.
