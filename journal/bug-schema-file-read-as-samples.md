# A schema file was read as samples

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** A `schema.txt` with one column per line beside Parquet files ended the job. So did `1024,8192` in
a `.metadata` file beside text without a header. 0.4.0 skipped both.

**Cause.** In the unreleased [test for samples](bug-marker-like-data-file-skipped.md), any line counted if the
first had no label column, and any number was a label.

**Fix.** A file whose lines begin with the job's column names is a schema. Without a header, a label must be
in the job's range.

**Test.** `test_schema_with_one_column_per_line_is_skipped` and the two tests after it in
`tests/data/test_file_selection.py`.

**Notes.** With `model.loss`, any number is a label, so such a `.metadata` file cannot be told from a sample
and is read.
