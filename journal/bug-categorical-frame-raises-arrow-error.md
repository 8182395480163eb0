# A Categorical column of Polars could not be scored

**Found by** an independent model-run test of the clients.

**Symptom.** `predict` raised ArrowNotImplementedError.

**Cause.** Arrow cannot decode a dictionary of string views.

**Fix.** `unwrap_values` converts the dictionary to large strings first.

**Test.** `test_dictionary_of_views_is_decoded` in `tests/export/test_request_values.py`.
