# An outage during an ORC read ended the job as invalid input

**Found by** an independent model-run test. Release 0.5.0 has it too.

**Symptom.** With ORC files on S3, HTTP 503 for 8 s during training ended `train` with status 2. The same outage with Parquet was retried.

**Cause.** Arrow's ORC adapter turns the error of a read into a C++ exception, and then into an `OSError` with only its text. It has no error number or cause,
so it was classified as invalid input. `EIO` and `ESTALE` of a mount took the same path, and the scan of list lengths took an outage for a stripe that it could not parse.

**Fix.** Every ORC file is opened through a wrapper that keeps the first failed read's exception, and raises it instead of Arrow's.

**Test.** `tests/data/test_orc_read_errors.py` fails each read of a file in turn, with four errors. The tester's script passes.

**Cost.** Reading local ORC files took 0.99, 1.03 and 1.08 times the CPU time (600 columns of 30,000 rows, 20 of 1.5 million, 600 of 2,000), and 0.4 ms more for a file of 8 columns and 2,000 rows. Medians of five alternating runs.
