# One NaN in a pandas column changed or refused the other rows

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** After a left merge, binary IDs were decoded as text, and structs and categorical 64-bit IDs were
refused. 0.4.0 was right.

**Cause.** The unreleased conversion by column counted NaN as a float, so the column had mixed types.

**Fix.** NaN is a missing value beside any type.

**Test.** `test_nan_is_a_null_beside_any_value` in `tests/export/test_request_values.py`.

**Notes.** Arrow's `from_pandas` alone was not enough: it does not know a float32 NaN.
