# The gate's scoring needed a temporary directory

**Found by** an independent model-run test of the operator's tools.

**Symptom.** On a read-only root file system, a night with a changed feature exited with 75.

**Cause.** The request to the scoring process was a temporary file.

**Fix.** It is a file in memory.

**Test.** `test_export_in_a_directory_is_scored_without_a_temporary_directory` in
`tests/export/test_gate_inputs.py`.
