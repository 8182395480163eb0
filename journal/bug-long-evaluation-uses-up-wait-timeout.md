# A long evaluation counted as waiting, and ended a hand-over

**Found by** an independent model-run test of recovery.

**Symptom.** After a repeated evaluation that took longer than `--wait-timeout`, leaving hosts exited
0.4 s after SIGTERM with the only copies.

**Cause.** Only a step restarted the wait timeout, and that timeout turned any wait into the end of the
job.

**Fix.** No timeout passes [the exit check](hand-over.md#one-check-for-every-exit). Also, the longest
generation since the last step is not counted as waiting, so a fault after a long restore, evaluation or
export no longer ends the job.

**Test.** `test_job_ends_only_after_the_hand_over` and
`test_one_long_generation_without_steps_does_not_use_up_the_wait_timeout` in
`tests/cluster/test_exit_check.py`.

**Notes.** Restarting the timeout in every working generation was rejected: a job whose export always
fails would never end. Cost: such a job ends one attempt later.
