# The row of an ID depended on the other values of a request

**Found by** an independent model-run test of the clients.

**Symptom.** `Decimal("2.5")` beside `Decimal("1.25")`, and -1 beside a date, scored 0.46 and 0.48
instead of 1.

**Cause.** Arrow inferred one type for the column: it rescaled the decimal to `2.50`, and made -1 a
date.

**Fix.** Arrow infers only for values of one type, other than decimals. Mixed numbers become float64,
and other mixtures text. That covers lists, struct fields, the object columns of pandas and `read_rows`.

**Test.** `test_row_does_not_depend_on_the_other_values` in `tests/export/test_request_values.py`, for
all pairs of 14 values, with rows computed from the manual's hash.

**Notes.** Python objects other than lists of one plain type are now inspected one by one, which is
slower.
