# The text `-0.0` selected another row than the float

**Found by** an independent model-run test of the clients.

**Symptom.** With a hashed table on rounded floats, 783 of 4,096 scores differed between Parquet and
CSV.

**Cause.** `-0` counted as a leading zero, so the text was hashed.

**Fix.** `convert_ids` reads `-0` and `-0.0` as 0, and the kernel leaves such strings to it.

**Test.** `test_negative_zero_is_zero` in `tests/export/test_request_values.py`.

**Notes.** A model that was trained on such text has a row for it, and commits and exports promise to
keep their rules. So the stored job and the serving index have the new field `id_notations`, which is
`unrecorded` for earlier releases. An old model that was trained on floats therefore still misreads the
text. The test of the hash's specification listed `-0` as text, and now has `-00` there: Arrow's CSV
writer prints the float as `-0`.
