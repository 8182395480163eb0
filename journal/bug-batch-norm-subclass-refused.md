# A subclass of batch normalization with a second argument raised TypeError

**Found by** an independent model-run test of the models.

**Symptom.** Training ended with status 2.

**Cause.** The wrapper for micro-batches of one sample took one argument.

**Fix.** It passes all arguments on.

**Test.** `test_batch_normalization_receives_all_arguments` in `tests/models/test_model_state.py`.
