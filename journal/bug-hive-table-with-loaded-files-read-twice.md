# Two versions of a Hive table were read if their files had other names

**Found by** an independent model-run review of recent changes, as a lead that a test then reproduced.

**Symptom.** `base_0000001` and `base_0000002` were both read, so overwritten rows were trained on.

**Cause.** The fix for [plain directories](bug-plain-base-directories-refused.md) relied on the names of the files. Hive's
manual describes `LOAD DATA` as a copy or move of the user's files. No Hive server was run.

**Fix.** The names of the files decide only for directories that name a day of a year. As a write ID, such a number needs a
table with two million transactions.

**Test.** `test_hive_table_with_loaded_files_is_refused` in `tests/data/test_file_selection.py`.

**Cost.** Plain directories with other seven-digit numbers are refused, which is an expected failure there.

**Notes.** No further mark can remove that cost. In Hive's `Hive.java`, `loadPartition` moves an overwriting load of an insert-only table
to `base_N`, and `copyFiles` renames the files to `000000_0` only for a full ACID table, which is ORC. That path of `loadPartition` writes
no marker file, and two overwrites leave no delta directory. Such a Parquet table therefore has the same listing as plain directories,
and only the metastore distinguishes them. Listing the directories by name in `data.train` works.
