# `torch.load(weights_only=True)` refuses a saved `dense_module` (open)

**Found by** an independent model-run test of the models. 0.4.0 does not have this bug.

**Symptom.** If the program imported the model's module before the load, `torch.load` raises `UnpicklingError` although the model's
classes are in `safe_globals`. `torch.save` raises `PicklingError` for a function of that module in a list or a `functools.partial`.

**Cause.** The [reducers](bug-dense-module-cannot-be-pickled.md) store each constructor as a `functools.partial`, and resolve
functions only as direct attributes.

**Fix.** None was attempted. Saving `state_dict()` works.

**Test.** `test_saved_dense_module_loads_with_its_classes_in_safe_globals` and
`test_dense_module_with_a_wrapped_function_can_be_pickled` in `tests/export/test_caller_modules.py` are expected to fail.
