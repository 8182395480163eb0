# With `stop_at_deadline`, a rollback also withdrew the corrected job

**Found by** an independent model-run review of the quality gate and the publication. No release had this.

**Symptom.** After a night with a mistaken `dense_tensors = "initialize"`, or a wrong file of initial weights, the corrected job
exited with 0 and "it was rolled back".

**Cause.** The [retry key](bug-retry-republishes-withdrawn-deadline-night.md) did not cover the state at step 0, and it applied
even if no deadline had ended either run.

**Fix.** The key covers `dense_tensors = "initialize"`, the initial values that no warm start replaces, and the values of the
loss. It applies only if the deadline has ended one of the two runs: otherwise their digests decide, as without a deadline.

**Test.** `tests/export/test_deadline_retries.py`.

**Notes.** The digest of step 0 would be simpler, but the provenance is part of that commit. Like a digest, the key can differ
between CPU types without `training.portable_arithmetic`.

**Cost.** One optional field in the provenance, `initial_values_hash`.
