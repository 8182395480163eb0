# `torch.set_num_threads(4)` in the model's code deadlocked every worker

**Found by** an independent model-run test of training and the planner.

**Symptom.** Step 0 never finished.

**Cause.** The template then started an OpenMP pool, for whose threads the forked workers waited.

**Fix.** The call does nothing while the user's code runs. Resetting the count after the factory would
miss a call in `forward`, or in a module that it imports.

**Test.** `test_thread_count_of_the_model_code_is_ignored` in `tests/models/test_model_state.py`.
