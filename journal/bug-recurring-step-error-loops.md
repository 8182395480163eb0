# An error that recurred at one step never ended the job

**Found by** a model that read the project's records and the coordinator's rules.

**Symptom.** A job that rolled back at the same step each time replayed the steps before it forever, past
its wait timeout.

**Cause.** Every step restarted the wait timeout, and the timeout was checked only when the coordinator
had to wait.

**Fix.** After three failures without a new commit, steps up to the furthest failure are no progress.
`status` names the failure, and the timeout is also checked before each start.

An I/O error of the output was suspected to end a job as ten worker faults. It did not show: at every
write, fsync and rename of an export it is classified as an outage (`tests/cluster/test_output_errors.py`).

**Test.** `test_error_that_recurs_at_one_step_ends_at_the_wait_timeout` and
`test_job_that_rolls_back_at_the_same_step_each_time_ends` in `tests/cluster/test_blocked_progress.py`.
