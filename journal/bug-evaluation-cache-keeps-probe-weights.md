# A loaded model scored with the weights of the load check

**Found by** an independent model-run test of the models.

**Symptom.** `predict` had an AUC of 0.746 where training reported 0.797.

**Cause.** The module that served had first run on the probe's weights, and cached a function of them.

**Fix.** The checks run on a module of their own, so earlier exports score rightly. A cluster has the
same fault if a worker gets no micro-batch between two evaluations, so training refuses such a cache,
unless the module's `train` method clears it. That method now runs before each prediction.

**Test.** `test_earlier_export_with_a_cache_scores_with_its_trained_weights` and
`test_state_outside_the_dense_table_is_refused` in `tests/models/test_model_state.py`.

**Cost.** A load calls the factory twice.
