# A job could not resume late in a large compressed file

**Found by** an independent model-run test of the input.

**Symptom.** Skipping to the committed row was declared a stall three times, and each recovery began at
byte 0.

**Cause.** Reads were no progress, could not be canceled, and fetched 64 KiB per request.

**Fix.** Every read of a block, batch or range raises the loader's activity counter, which heartbeats
carry, and ends if the loader is closed. That covers Parquet row groups, evaluation and the group column
too. Compressed text is fetched 4 MiB at a time.

**Test.** The tests of skipped blocks in `tests/data/test_s3_input.py`, and
`test_resume_skips_rows_for_longer_than_the_progress_timeout` in `tests/cluster/test_input_outages.py`.

**Notes.** The skip itself remains, because a compressed stream has no index.
