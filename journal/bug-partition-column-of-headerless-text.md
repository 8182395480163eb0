# Partition columns were refused for text without a header

**Found by** an independent model-run test of the input.

**Symptom.** A partitioned Hive text table gave "The column 'item' is not in data.column_names".

**Cause.** The job file's validation required every column, without knowing the paths.

**Fix.** The listing makes that check for each text file, after it has found the partition values.

**Test.** `test_partition_column_of_text_without_a_header` in `tests/data/test_file_selection.py`.

**Notes.** The loader's test of a misspelled name moved there too, as
`test_column_that_is_not_in_column_names_is_refused`.
