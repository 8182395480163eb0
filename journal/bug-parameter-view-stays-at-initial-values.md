# A view that the constructor kept never saw an update

**Found by** an independent model-run test of the models.

**Symptom.** The AUC was 0.673 instead of 0.797, and the scores were not those of the exported weights.

**Cause.** Parameters move to the dense table after construction. Only entries of the `state_dict` were
checked for shared memory.

**Fix.** The model check refuses an operation that reads the initial memory of a parameter or of a
changing buffer, and names the attributes on it. Searching the attributes alone would miss closures, and
would refuse `spectral_norm`, which replaces its view before each use.

**Test.** `test_state_outside_the_dense_table_is_refused` in `tests/models/test_model_state.py`.
