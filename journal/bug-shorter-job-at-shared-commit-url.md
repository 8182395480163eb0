# A job with another last step replaced a finished job's commit

Found by an independent model-run test of the commits.

**Symptom.** A `train` job of 200 steps took the ID of a finished one of 100 at the same URL, and deleted its commit.
One of 50 steps was refused, with the advice to use a new state directory, which it had.

**Cause.** The choice of the ID ignored `max_steps` and `epochs`.

**Fix.** Only a job that ends at the same step takes over an ID. Otherwise it gets a new one. If the other job's
commit is not past its last step, it starts from a copy of that commit.

**Rejected.** Starting at step 0 would have ended a documented use: more steps for a job whose machine is gone.
References to the other job's files would break when that job continues and deletes them.

**Cost.** One copy of the commit through the launcher, and its space. The URL then has two jobs, so its readers need
`--job-id`.

**Tests.** `test_jobs_that_end_at_other_steps_keep_their_own_commits`,
`test_copy_of_a_commit_needs_no_file_of_the_original`.
