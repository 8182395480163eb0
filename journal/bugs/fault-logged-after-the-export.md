# A hand-over after the export was logged as a fault

**Found by** one intermittent failure of `test_signal_to_a_dedicated_coordinator_replays_nothing` in CI.

**Symptoms.** A job finished with `recovery_count: 0`, but members logged `training_paused` with `is_fault` and the reason
"the coordinator was replaced" after the export. They also restarted their workers.

**Cause.** A job that ends while a host is leaving hands over that host's files before it delivers the outcome. Heartbeat responses
of that time end the members' generation, with the reason of the latest pause, or its default. A member cannot tell that its export
was the last command, so it logged a fault. A host that has exited counts as leaving for half a host timeout, so the test failed if
the job ended within 7.5 s of the exit and a heartbeat fell into a hand-over of 80 ms.

**Wrong guess.** Load was suspected, but it made the failure rarer: the job then took longer than those 7.5 s.

**Fix.** The response has no pause reason once the generation has finished the job. This covers every delay of the outcome: a hand-over,
a silent host, or a repair.

**Cost.** None.

**Test.** `test_hand_over_after_the_export_is_not_logged_as_a_fault` in `tests/cluster/test_preemption_at_the_end.py`.
