# `train` restarted the agents of an invalid job

**Found by** two independent model-run tests of the fixes. No release has the bug.

**Symptom.** With a missing input file, `train` restarted its agents instead of exiting with 2, in 13 of 18 runs.

**Cause.** Since [an agent's status shows a start-up failure](bug-status-omits-startup-failure.md), the launcher could read the phase
`failed` before the agent's exit. It took every phase but three for a sign of training, after which errors are retried.

**Fix.** `failed` is no sign of training.

**Test.** `tests/cluster/test_launcher_startup_failure.py`.
