# A constant that the first call drew differed between commands

**Found by** an independent model-run test of training and the planner.

**Symptom.** `reference` and `train` had different digests, and the reference's export had an AUC of
0.35 instead of 0.997.

**Cause.** The check allowed the first round to fill caches, and never compared two modules with
different first calls.

**Fix.** A second module first runs on other weights, inputs and seeds, and must then give the same
results. For a cache that all modules share, the first call must leave the generator as a later one
does.

**Test.** `test_state_outside_the_dense_table_is_refused` in `tests/models/test_model_state.py`.
