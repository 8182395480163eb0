# A warm start initialized the other names of a tied parameter

**Found by** an independent model-run test of models and scoring.

**Symptom.** After untying two layers, or defining them in the other order, one was "not in the
export".

**Cause.** Only the first name of each tensor was matched.

**Fix.** All names match on both sides, and the first takes precedence. If they have different values,
[the user must choose](bug-warm-start-loads-untrained-tied-parameter.md).

**Test.** `test_tied_parameter_is_loaded_under_each_name` in
`tests/export/test_warm_start_inputs.py`.
