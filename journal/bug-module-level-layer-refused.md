# A layer built at module level is refused

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** The model check reports a write to a parameter.

**Cause.** The check's second instance binds the shared parameter to its own dense table.

**Fix.** Open, not tried.

**Test.** `test_module_level_layer_with_a_parameter_trains`, expected to fail, in `tests/export/test_caller_modules.py`.

**Notes.** Instances also share the layer's training mode, so a fix must restore both.
