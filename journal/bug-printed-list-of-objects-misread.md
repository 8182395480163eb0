# Printed lists of UUIDs and dates were hashed as source text

**Found by** an independent model-run test of the clients.

**Symptom.** `[UUID('...')]` and `[datetime.date(2024, 3, 1)]` in a CSV file scored 0.49 instead of 0 or
1. One date became three IDs.

**Cause.** Only NumPy's scalars were unwrapped, and nothing refused other constructors.

**Fix.** UUIDs, decimals and dates are replaced by their text before the list is split. Other
constructors with a quoted argument, and other types of `datetime`, are refused.

**Test.** The three tests of printed objects in `tests/export/test_request_values.py`.

**Notes.** `[Heat(1995)]` stays an ID. Earlier models keep their rules, as for [negative
zero](bug-negative-zero-selects-other-row.md).
