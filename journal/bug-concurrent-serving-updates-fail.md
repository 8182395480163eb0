# Two serving models could not be updated at the same time

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** With a thread for each of two models, 18 of 40 valid updates raised an `AssertionError` of
PyTorch.

**Cause.** `torch.export.load` uses a global variable, and the lock of an update was per model.

**Fix.** One lock per process guards that call.

**Test.** `test_two_models_are_not_deserialized_at_the_same_time` in
`tests/export/test_serving_purity.py`.
