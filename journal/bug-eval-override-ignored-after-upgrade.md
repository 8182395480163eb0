# A loaded model lost the effect of its `eval` method

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** An export of 0.4.0 had a log loss of 0.7212 instead of 0.3122. No release had this bug.

**Cause.** `train()` and `train(False)` ran before each micro-batch, and undid `eval()`.

**Fix.** A loaded model that overrides `eval` gets one call of it, and no other change of mode.

**Test.** `test_correction_for_inference_applies_to_metrics_and_scores` in
`tests/models/test_evaluation_mode.py`.
