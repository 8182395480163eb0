# A layer built at module level is refused

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** The model check reports a write to a parameter.

**Cause.** The check's second instance binds the shared parameter to its own dense table.

**Fix.** `ModuleState` records the last user of each layer and parameter. Before a pass, a runner rebinds the parameters and restores the training mode if another instance has used them.

**Test.** `test_module_level_layer_with_a_parameter_trains` and `test_module_level_layer_gives_the_weights_of_a_local_layer` in `tests/export/test_caller_modules.py`.

**Notes.** A model that shares a parameter and overrides `eval` is still refused: its serving copy could change the layer during training. The fix costs one dictionary lookup per layer and parameter in each pass.
