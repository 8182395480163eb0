# A default hid a null column from the gate

Found by an independent model-run test of 0.5.0.

**Symptom.** A night whose `age` was entirely null was published with a `null_rate` of 0, because a transform had `default = 30`.

**Cause.** Nulls were counted after the transforms, and after `data.column_defaults`.

**Fix.** The decoder reports the rows in which a default has supplied a feature or one of its inputs, and the counter subtracts them,
as it does for files that lack a column. The counts of 0.5.0 include defaults, so the first night after the upgrade does not compare those features.

**Cost.** One byte per decoded row for each feature with a default.

**Tests.** `tests/export/test_whole_inputs.py` and `tests/compatibility/test_released_table_nights.py`.
