# A broken link to a log refused `logs/**/*.parquet`

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** `job.log`, a link to a rotated file, ended the job with status 2. 0.4.0 ignored it.

**Cause.** The unreleased refusal covers each broken link that a wildcard would search as a directory.

**Fix.** A link that is named like a log, lock or note is not taken for a directory.

**Test.** `test_broken_link_to_a_log_is_not_taken_for_a_directory` and the test after it in
`tests/data/test_file_selection.py`.

**Notes.** Ignoring every extension was rejected: `example.com` can be an unmounted directory of samples. Such
links are still refused.
