# A job stayed at step 0 past its deadline

**Found by** an independent model-run test of 0.5.0, with 6 s per S3 request.

**Cause.** No model is exported without a step, but the stop for the deadline interrupted each wait for samples, so every generation began that wait again.

**Fix.** Only one generation tries that step. Its successor runs none, so the job ends within its reserve, and withholds its untrained model with status 3.

**Rejected.** Waiting for the first step until the deadline itself. That was built first. It used up the reserve to publish a model of one step, and needed an outcome of its own.

**Cost.** None. **Test.** `test_deadline_ends_a_job_that_waits_for_its_first_samples` in `tests/cluster/test_stalled_stop.py`.
