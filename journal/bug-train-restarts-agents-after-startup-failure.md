# `train` restarted the agents of an invalid job

**Found by** two independent model-run tests of the fixes. No release has the bug.

**Symptom.** With a missing input file, `train` restarted its agents instead of exiting with 2, in 13 of 18 runs.

**Cause.** Since [an agent's status shows a start-up failure](bug-status-omits-startup-failure.md), the launcher could read the phase
`failed` before the agent's exit. It took every phase but three for a sign of training, after which errors are retried.

**Fix.** Agents of `train` do not write that phase, as before. A first fix only made the launcher ignore it as a sign of training.
It still reset the wait timeout of failing restarts, so `test_failed_restarts_end_at_the_wait_timeout` hung on a busy machine.

**Test.** `tests/cluster/test_launcher_startup_failure.py`.
