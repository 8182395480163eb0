# A reader on S3 failed during a publication

**Found by** an independent model-run test of the external services.

**Symptom.** `evaluate` exited with 2: "Input data was truncated".

**Cause.** Arrow read the old size of the new `model.json`.

**Fix.** The index is read again. One GetObject through boto3 was rejected: readers would pay for its import,
and it needs credentials for a public bucket.

**Test.** `test_index_that_is_truncated_by_its_replacement_is_read_again` in
`tests/export/test_output_changes.py`.
