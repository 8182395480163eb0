# A corrected `model.raw_outputs` counted as withdrawn

**Found by** an independent model-run review of the publication fixes, as a lead that a test then reproduced.

**Symptom.** After the rollback of a model with a wrong sigmoid, the corrected rerun exited with 0 and published nothing.

**Cause.** A rollback also marks the digest alone, because the hash of a definition can differ between CPU types.

**Fix.** The record of each stored export has its `raw_labels`. If the output has the job's weights only in withdrawn
exports with other labels and [another setting](bug-retry-after-upgrade-republishes-withdrawn-weights.md), the job is a new
model. The withdrawn one keeps the marker of its definition.

**Test.** `test_corrected_raw_outputs_are_published_after_a_rollback` in `tests/export/test_model_order.py`, and one with
`train` in `tests/cluster/test_rerun_publication.py`.
