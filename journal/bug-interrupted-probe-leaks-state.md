# An interrupted probe leaks global state (partly open)

**Found by** an independent model-run test of the fixes for 0.4.1. 0.4.0 trains the job.

**Symptom.** A forward pass set the default dtype, clamped outliers in a branch, and reset the dtype without `finally`.
The job exited with 2, for a mismatch of Double and Float.

**Cause.** The [probe with extreme values](bug-null-constant.md) raises `DivergenceError` in a new branch, which skips the reset.

**Fix.** `count_instructions` restores the default dtype, also for the probes that replace numbers.

**Test.** `test_interrupted_probe_restores_the_default_dtype` in `tests/models/test_missing_constants.py`.

**Open.** Other global state, such as a module variable or another PyTorch setting, is not restored:
`test_interrupted_probe_restores_a_module_variable` is expected to fail. Without the interruption, the probe would run the
user's guards and long loops. Without the probe, a load would accept a changed cap and give other scores.
