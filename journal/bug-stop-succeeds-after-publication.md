# `stop` exited with 0 after the model was published

**Found by** an independent model-run test of the operator's tools. 0.4.0 did not have this bug.

**Symptom.** One agent waited for its storage at launch while the other finished and published. `stop` printed "The job has stopped",
and late agents exited with 4 instead of 0.

**Cause.** `stop` took every startup wait for a new run, and an agent obeyed the request before it had compared its job with the finished one.

**Fix.** Only a wait that was stored after the outcome counts. An agent with the finished job's settings defers its refusal until
it has listed the input, and exits with 0 if the job is unchanged.

**Tests.** `test_startup_wait_that_precedes_the_finish_is_no_new_run` and `test_agents_of_an_unchanged_finished_job_ignore_a_later_stop`
in `tests/cluster/test_stop_with_stale_records.py`.

**Limit.** `stop` exits with 0 for an agent that starts after the finish and cannot read its job file, since that job may have changed.
