# `export-serving` refused `nn.DataParallel`

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** Status 2 for a model that 0.4.0 exported.

**Cause.** `functional_call`, which resets changing buffers, refuses that wrapper.

**Fix.** The wrapped module is traced. The program is still compared with the whole model.

**Test.** `test_data_parallel_wrapper_is_served` in `tests/export/test_serving_purity.py`.
