# `verify` passed a copy of `commit.url` that lacked one job's head

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** status 0 from `verify` and `export` without `--job-id`. They read the earlier of two jobs.
- **Cause.** Only intact heads counted as jobs.
- **Fix.** `find_latest_commit` also counts each job whose other files prove a commit, as `train` does, and requires `--job-id`.
- **Test.** `test_job_without_a_head_still_requires_a_job_id`.
