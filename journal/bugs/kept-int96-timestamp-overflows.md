# `predict --keep` changed distant INT96 timestamps

**Found by** an independent model-run test of 0.5.0.

**Symptom.** The date 9999-12-31 of a plain Parquet file was written as 1816-03-29, with status 0.

**Cause.** Arrow reads INT96 as nanoseconds, which silently overflow outside the years 1678 to 2261.

**Fix.** The kept INT96 columns of a file are read as microseconds, unless a value has more digits. A file that needs both
is refused. Always using microseconds would drop the digits that Hive and Impala can write. Features are read as before.

**Cost.** Each worker reads these columns of its files twice more. The output's type is usually `timestamp[us]`, not `[ns]`.

**Test.** `test_kept_int96_timestamps_are_unchanged` in `tests/export/test_prediction_files.py`.
