# A load replaced the caller's modules

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** `pickle` failed with "not the same object".

**Cause.** The second import stayed in `sys.modules`.

**Fix.** The caller's modules are restored after each call of a loaded model.

**Test.** `test_callers_class_can_be_pickled_after_each_load` in `tests/export/test_caller_modules.py`.

**Notes.** Another thread still sees the model's modules during a call. Building a job's model in the caller's process still replaces them.
