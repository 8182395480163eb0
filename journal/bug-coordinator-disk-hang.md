# A coordinator whose disk blocked was never replaced

**Found by** an independent model-run test of the control plane.

**Symptom.** With the coordinator's file system frozen, nothing was committed and no agent exited. It
still renewed its lease and answered heartbeats.

**Cause.** The control loop blocked in the event log. The agent's main loop, which would have noticed,
blocked in writing `status.json`.

**Fix.** The status is written by a thread of its own, and the main loop touches no file. A coordinator
resigns if that write has blocked for an eighth of the progress timeout, and does not stand again while
it blocks. The check of its term no longer shares a thread with the watchdog, whose abort writes an
event.

That was not enough, as the new fault scenario showed. Its event logs are on another disk, so the frozen
host kept sending heartbeats, and each generation chose it and stalled. Its heartbeats now say that it cannot
train, and why. They also [end the running generation](bug-frozen-member-stalls-generation.md).

**Test.** `test_coordinator_whose_disk_blocks_is_replaced` in `tests/cluster/test_blocked_progress.py`;
the scenario `freeze_coordinator_disk`.

**Notes.** Events are still written synchronously: a restarted agent reads from them which step it has
reported. Cost: a write that is merely delayed for 15 s moves the coordinator.
