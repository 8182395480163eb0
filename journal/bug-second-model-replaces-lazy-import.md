# Loading a second export changed the scores of the first

**Found by** an independent model-run test of the models.

**Symptom.** With an import statement in `forward`, scores changed by 0.51.

**Cause.** The second load replaced the module in `sys.modules`.

**Fix.** Each loaded model restores its own modules for a call.

**Test.** `test_loaded_models_keep_the_modules_that_their_forward_passes_import` in
`tests/export/test_model_code.py`.

**Cost.** Models with the user's code run one at a time in a process. A direct call of `dense_module` is
not covered.
