# `read_rows` refused NaN beside integers

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** `[1, nan]` was refused, unlike in 0.4.0.

**Cause.** The conversion of mixed values makes NaN a null, and nulls are refused.

**Fix.** Only the nulls that the caller passed count.

**Test.** `tests/export/test_row_ids.py`.
