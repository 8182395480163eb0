# `torch.save(model.dense_module)` raised `PicklingError`

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** "not the same object", if the program had imported the model's module, or had loaded the export again.

**Cause.** Each load has its own import, and `sys.modules` holds only one.

**Fix.** `dense_module` registers `copyreg` reducers for the module's classes. They pickle an instance with the class in
`sys.modules`, if that has the same code. Sharing one import, as 0.4.0 did, was rejected: it shares module variables,
which gave wrong scores.

**Test.** `test_dense_module_of_each_load_can_be_pickled` in `tests/export/test_caller_modules.py`.

**Open.** `copyreg` has no reducers for functions and class objects. They are resolved only as direct attributes, so a hook still
fails, as does a class that the caller imported between two loads. Nested classes are not covered, and another thread still
sees the model's modules during `predict`. The next four tests of that file are expected to fail.
