# Leaving hosts forgot a spare that was silent for 4 s

**Found by** an independent model-run test of faults under load.

**Symptom.** All members got SIGTERM while the spare was paused for 10 s. They exited after 4 s with
"All hosts received a signal", and the commit was lost with their disks.

**Cause.** An agent no longer counted once its lease had ended, and only members of the commit were
awaited.

**Fix.** [The exit check](hand-over.md#one-check-for-every-exit) waits for every agent that was heard
recently: for the progress timeout if its machine accepts connections or does not answer, and for 20 s
if it refuses them. Each reply to a heartbeat names four agents without a signal, so a new coordinator
knows a silent one too, also if that was the coordinator.

**Test.** `test_leaving_hosts_wait_for_a_paused_agent` in `tests/cluster/test_preemption_at_the_end.py`;
`test_leaving_hosts_wait_for_a_silent_agent` and
`test_successor_inherits_the_agents_that_it_has_not_heard` in `tests/cluster/test_exit_check.py`.

**Notes.** Cost: SIGTERM to all agents ends up to 120 s later if a machine vanished just before. The
steps are committed first. `status.hosts` could not serve the successor: it omits silent hosts. A port
that has refused once is not probed again, since another process may get it.
