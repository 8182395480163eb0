# A parameter outside `state_dict` was not trained

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A position bias that the module's `state_dict` omits kept its initial values, with status 0.

**Cause.** The dense table is built from `state_dict`.

**Fix.** The check refuses such a parameter if it gets a gradient.

**Test.** `test_parameter_that_the_state_dict_omits_is_refused` in `tests/models/test_object_inspection.py`.

**Notes.** Adding it to the dense table would change the layout, so that earlier exports of the model could
not be loaded.
