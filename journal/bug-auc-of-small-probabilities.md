# The AUC of small raw outputs was too low

**Found by** an independent model-run test of the models.

**Symptom.** Probabilities near 1e-4 gave 0.688 instead of 0.701.

**Cause.** Raw outputs were binned as logits, in bins of 6e-5.

**Fix.** Raw outputs are binned by a logarithm of their distance to 0 or 1. Bins by the float's leading
bits were rejected: they are 30 times coarser than before at 0.5.

**Test.** `test_auc_of_raw_outputs_equals_its_definition_at_any_scale` in
`tests/models/test_metrics.py`.
