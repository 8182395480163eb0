# A serving export lost a buffer that the first call fills

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The server had an AUC of 0.500, and `predict` 0.823. Release 0.4.0 served this model rightly.

**Cause.** The search for changing buffers called the module on copies of them. The filled copy was discarded, but the
attribute that recorded the call stayed. The trace and the check both used that module, so they agreed.

**Fix.** The search uses its own instance of the model.

**Test.** `test_buffer_that_the_first_call_fills_is_served` in `tests/export/test_serving_purity.py`.

**Rejected.** An ordinary call before the search. A cache that grows with the sequence would then be traced at one length.

**Regression.** The next independent model-run test found that the two instances share a layer built at module level.
The traced one now restores its own state first: `test_buffer_that_a_module_level_layer_fills_is_served`.
