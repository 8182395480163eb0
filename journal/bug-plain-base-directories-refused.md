# Plain directories were taken for a Hive table

**Found by** an independent model-run review of the changes to input, as a lead that a test then reproduced.

**Symptom.** `base_2024001` beside `base_2024002` was refused. 0.4.0 read them.

**Cause.** Only the names of the directories were examined.

**Fix.** Directories that name a day of a year count as a table only beside another directory of Hive, or with a file that
is named as Hive or Impala name theirs. [Other numbers always count](bug-hive-table-with-loaded-files-read-twice.md).

**Test.** `test_base_directories_are_a_table_only_with_a_sign_of_hive` in `tests/data/test_file_selection.py`.
