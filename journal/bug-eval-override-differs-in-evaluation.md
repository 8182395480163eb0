# Evaluation skipped the model's `eval` method

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The summary had a log loss of 0.7212, and `evaluate` 0.3122.

**Cause.** Evaluation called `train(False)`, and a load `eval()`.

**Fix.** Such a model is evaluated on a second instance with a copy of the weights
(`models/evaluation_mode.py`).

**Test.** `test_correction_for_inference_applies_to_metrics_and_scores` in
`tests/models/test_evaluation_mode.py`.

**Notes.** Calling `eval()` on the trained instance would change digests if `train()` does not undo it, and
could write to the shared dense table. The checks still use `train(False)`, so stored fingerprints and probes
stay valid.

**Cost.** For such a model, one more module, and a copy of the dense table in each worker.
