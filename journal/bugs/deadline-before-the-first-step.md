# A job stayed at step 0 past its deadline

**Found by** an independent model-run test of 0.5.0, with 6 s per S3 request.

**Cause.** No model is exported without a step, but the stop for the deadline interrupted each wait for samples, so every generation began that wait again.

**Fix.** The deadline does not interrupt the first step. If that still lacks its samples or storage at the deadline itself, the job ends with status 2,
like one that would start too late. Exporting step 0 was rejected: a first job would publish its initial values.

**Cost.** None. **Tests.** `test_deadline_waits_for_the_samples_of_the_first_step` and `test_job_without_a_step_ends_at_its_deadline` in `tests/cluster/test_stalled_stop.py`.
