# A wait timeout that began before the signal ended a hand-over

**Found by** an independent model-run test of recovery.

**Symptom.** The last holder got SIGTERM near the end of a wait for a third host, and exited during the
copies.

**Cause.** The coordinator's timeout did not consider leaving hosts. The agent had two timeouts of its
own, and each of its errors ended it at once.

**Fix.** Both sides pass [the exit check](hand-over.md#one-check-for-every-exit). An agent's own timeout
counts from the later of its signal and its last contact with a coordinator.

**Test.** `test_job_ends_only_after_the_hand_over`,
`test_error_or_timeout_of_a_leaving_agent_waits_for_its_release` and
`test_wait_for_a_coordinator_is_counted_from_the_signal` in `tests/cluster/test_exit_check.py`.

**Notes.** Cost: while a connected agent could take the files but has a full disk, the job outlasts the
wait timeout. `status` names the disk.
