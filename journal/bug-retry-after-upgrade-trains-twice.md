# The retry of a night that 0.3.0 began trained the day twice

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The retry did not recognize its result.

**Cause.** The training hash covered the ID rules that the resumed job had taken over from its commit.

**Fix.** It covers the job as it was loaded. Such a job also looks up its ancestors in the history of its warm
start, so that a rollback withholds it.

**Test.** `test_resumed_job_has_the_training_hash_of_its_retry` in
`tests/compatibility/test_released_lineage.py`.
