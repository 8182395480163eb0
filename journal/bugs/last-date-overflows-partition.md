# `> '9999-12-31'` on a month partition of Iceberg ended the job

**Found by** an independent model-run test of filters.

**Symptom.** Status 2 with an `OverflowError`.

**Cause.** pyiceberg projects a strict bound onto a partition by adding or subtracting one unit.

**Fix.** A predicate with a date or time in the years 1 or 9999 skips no files. The rows are filtered as before.

**Test.** `test_first_and_last_date_filter_a_month_partition` in `tests/data/test_table_selection.py`.
