# Sets with several element types were refused

**Found by** an independent model-run test of the clients.

**Symptom.** `predict` refused `[{3}, set(np.array([5, 8]))]`, which 0.4.0 scored. No release has this
bug.

**Cause.** The search for value types entered sets, but the conversion of mixed values did not.

**Fix.** Both use `LIST_TYPES`, which includes `set`.

**Test.** `test_sets_may_have_different_element_types` in `tests/export/test_request_values.py`.
