# The retry of a night that its deadline had stopped replaced the next night

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Night 1 ended at a time-of-day deadline, and night 2 was published. Night 1 ran again in a new state
directory, ended at another step, and replaced night 2 with status 0. 0.4.0 did so too.

**Cause.** `describe_outdated_result` found the first run by its retry key, but used it only to look for a rollback.
The check for a replacement had only the retry's own digest.

**Fix.** That check uses the digests of all runs with the retry key, both for the ancestors of the published model and
for the output's earlier results. The retry may still replace its own first run, or return to earlier settings on the
published model's files.

**Test.** `test_retry_of_a_stopped_job_is_ordered_like_its_first_run` in `tests/export/test_deadline_retries.py`.
