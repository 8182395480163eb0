# A request with integer keys was scored with null features

**Found by** an independent model-run test of the clients.

**Symptom.** With the keys 0 and 1 for the columns `0` and `1`, scores differed by 0.47 without a
message.

**Cause.** The key 0 was not among the job's names, so its column was replaced by the null placeholder
of an unused one, under the name `0`.

**Fix.** Keys are converted to strings first. Two keys with one used name are refused.

**Test.** `test_column_names_may_be_integers` in `tests/export/test_request_values.py`.
