# A rename changed the columns that a resumed job read from imported files

**Found by** an independent model-run test of 0.5.0.

**Symptom.** Two columns of an Iceberg table with files from `add_files` exchanged their names. A resume read each as the other.

**Cause.** Such files are matched by the name mapping, a table property that follows renames. Only the schema was pinned.

**Fix.** If the pinned schema is no longer current, a name that several fields have had belongs to the last one that had it up
to that schema. Pinning the mapping itself was rejected: it would add the names of all columns to every commit head, and not
help a job of 0.5.0. An alias that no schema has had, and that a later column takes, is still lost. The listing then
differs, and the resume is refused.

**Cost.** None.

**Test.** `test_renames_do_not_change_the_columns_of_imported_files` in `tests/data/test_table_resume.py`.
