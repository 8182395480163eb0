# Loaded models failed in a program that had imported their module

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** "has the name of the imported module; rename it", for an export with a second version of the code, and in
`predict` after a deployment had moved a symbolic link.

**Cause.** [Restoring the caller's modules](bug-load-model-breaks-pickling-of-caller.md) discarded the fact that they are model
code, so each call resolved their paths again.

**Fix.** `caller_sources` records that fact for later loads. A loaded model replaces the caller's modules without a check.

**Test.** `test_two_code_versions_load_beside_the_callers_import` and `test_loaded_model_predicts_after_its_code_link_moves`
in `tests/export/test_caller_modules.py`.
