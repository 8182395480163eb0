# Trained rows were recognized by names

Independent model-run tests of 0.5.0 found three cases.

| Symptom | Cause |
|---|---|
| After a first model on a whole table, every new day was refused as trained | The ancestor's filter was applied to the current snapshot |
| So it was after a rename of the filter's column, or with a `--` comment in the filter | The filters were joined as text, and an invalid result counted as a match |
| A day was trained twice after a version 1 Iceberg table had dropped its partition field | The void field kept its name, so its one partition looked like another day |

**Fix.** An export also records its snapshot, the IDs of its partition specs, and the field IDs of its filter's columns. Both filters are
parsed and translated to the snapshot in which they are tested. A match in the current snapshot counts only if the ancestor's has one too.
If that has expired, a binary search finds the oldest later snapshot that can be read, which can only refuse more. Selections of
0.5.0 get the snapshot of the warm start's job.

Comparing the files' commit order would need no old snapshot, but cannot tell an append from a compaction.

**Cost.** One read of the schema, and for each ancestor whose filter matches, one more listing of the table.

**Tests.** `tests/data/test_trained_rows.py` and `tests/compatibility/test_released_table_nights.py`.
