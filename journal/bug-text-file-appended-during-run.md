# Rows that were appended during a run went unnoticed

**Found by** an independent model-run test of the input.

**Symptom.** A CSV file grew, and the job opened it 95 more times and exited with 0. The same command
then exited with 2.

**Cause.** Only the blocks that were read were compared with the listing.

**Fix.** `check_version` compares the size of every file at each open, and all checksums if the change
time differs.

**Test.** `test_change_of_other_rows_is_refused_at_the_next_open` in
`tests/data/test_changing_files.py`.
