# A buffer that `train(False)` fills was reset

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A model that merges low-rank weights for inference scored with their initial values.

**Cause.** Buffers were reset after the change of mode.

**Fix.** Evaluation and scoring reset them before it.

**Test.** `test_correction_for_inference_applies_to_metrics_and_scores` in
`tests/models/test_evaluation_mode.py`.

**Cost.** Earlier exports of such models get other scores: those of PyTorch.
