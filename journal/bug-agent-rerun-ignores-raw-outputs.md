# Finished agents ignored a corrected `model.raw_outputs`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** They exited with 0 and kept the old export.

**Cause.** The setting was in neither part of the fingerprint that marks a job as complete.

**Fix.** It is one of the run settings, so hosts must also agree on it.

**Test.** `test_finished_agent_exports_again_with_corrected_raw_outputs` in
`tests/cluster/test_rerun_publication.py`.
