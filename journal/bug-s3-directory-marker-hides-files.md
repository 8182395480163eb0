# A directory marker on S3 hid the files below it

**Found by** an independent model-run test of the input.

**Symptom.** With a 0-byte key `logs/day=2/country=DE`, the pattern `logs/day=*/country=DE/*.parquet`
lost that day.

**Cause.** Arrow reports a path as either a file or a directory, and the file won.

**Fix.** `S3DirectoryReader` reports both, and drops a 0-byte object that has the name of a directory.
The search for transaction logs uses it too.

**Test.** `test_directory_markers_hide_no_files` in `tests/data/test_s3_input.py`.
