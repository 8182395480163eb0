# A rollback published an export that failed `verify`

**Found by** an independent model-run test of the exports.

**Symptom.** It exited with 0 despite a corrupt dense file or a missing state file.

**Cause.** It verified only the weights.

**Fix.** It runs the checks of `verify`. It now also reads the optimizer state, up to three times the bytes
with Adam.

**Test.** `test_rollback_verifies_every_file` in `tests/export/test_output_changes.py`.
