# A layer built at module level was refused

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** The model check reported a write to a parameter.

**Cause.** The check's second instance bound the shared parameter to its own dense table.

**Fix.** Each instance restores its own tensors, mode and attributes of a shared layer before it uses the
module, and the factory sees such layers in their initial state. Rebinding only the parameters was not enough:
a factory that initialized the layer overwrote the weights of another instance, and the `eval` method of a
serving copy changed the layer for training. A deep copy would not reach a forward pass that names the variable.

**Test.** `tests/models/test_shared_layers.py`, and `test_module_level_layer_*` in `tests/export/test_caller_modules.py`.

**Cost.** One more call of the factory if instances share a layer. Each instance keeps a copy of its initial
buffers, and shallow copies of its layers' containers.

**Notes.** Other objects that a shared layer holds, such as NumPy arrays, stay shared like any module variable. If
`eval` changes one, the model's `train` method must undo that.
