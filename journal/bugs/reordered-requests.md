# Reordering merged separate requests

**Found by** an independent model-run test of release 0.5.0.

**Symptom.** With a session ID as `data.request_column`, and shuffling or interleaving, 178 of 2,048 query rows got another request's update.

**Cause.** `get_requests` compared the values of samples that only the reordering had made adjacent. So did the removal of skipped rows.

**Fix.** `permute_batch` drops the values, so each sample is a request. Numbering the runs of equal values first would keep some of the saving, but
hosts decode separate ranges, and a run that crosses one would make the result depend on the cluster. The removal of skipped rows does number them, within its micro-batch.

**Cost.** Samples of one request that stay adjacent after a reordering no longer share their user side.

**Tests.** `test_reordering_merges_no_requests_with_one_value` and `test_removal_of_skipped_rows_merges_no_requests` in `tests/models/test_shared_requests.py`.
