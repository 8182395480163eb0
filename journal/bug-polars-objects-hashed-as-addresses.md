# Objects in a Polars frame were hashed as their addresses

**Found by** a check of other Polars types for [list series](bug-polars-list-series-refused.md).

**Symptom.** A UUID selected another row in a Polars frame than in a list, without a message.

**Cause.** Polars exports an `Object` column to Arrow as 8-byte pointers.

**Fix.** A frame in which the job uses such a column is converted column by column, from the Python
values.

**Test.** `test_object_column_of_a_polars_frame_has_the_rows_of_its_values` in
`tests/export/test_request_values.py`.
