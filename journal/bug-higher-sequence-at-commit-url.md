# Setting `commit.url` took a job back to another run's step

Found by an independent model-run test of the commits.

**Symptom.** Two `train` runs with the ID `local` got the same URL. The one at step 600 resumed at the other's step 60.

**Cause.** The other run had made more commits, and heads were ordered by sequence alone.

**Fix.** A URL with another [history](commit-histories.md) under the job's ID is refused with status 2.

**Tests.** `test_url_of_another_run_with_the_same_id_is_refused`, `test_url_with_another_history_is_refused`.
