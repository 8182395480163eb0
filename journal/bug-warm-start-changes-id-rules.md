# A warm start from an export of 0.4.0 read other rows

**Found by** an independent model-run review of the publication fixes.

**Symptom.** With printed lists of UUIDs in a hashed column, the table was reported as loaded, and the published
AUC fell from 0.8485 to 0.7987. No release had this.

**Cause.** Only a resume took over `data.id_notations`. The gate took step 0, which had already lost the rows,
for the export.

**Fix.** A job that loads a hashed table inherits the setting, in `reference` and in the coordinator, which
sends it with `Restore`.

**Notes.** Scoring the export for the gate was rejected: it withholds every later night, and does nothing
without evaluation data. The cost is that a nightly chain keeps the old rules until it starts from initial
values. `validate --full` still checks the input by the current rules.

**Test.** `test_warm_start_keeps_the_rows_of_hashed_ids` in `tests/compatibility/test_released_lineage.py`.
