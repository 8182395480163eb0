# A stopped job refused the agent that could take the files

**Found by** an independent model-run review of hand-overs.

**Symptom.** `stop` waited for a hand-over to a spare with a full disk. The spare was restarted with a
free disk and exited with status 4. The members then exited with the last copies.

**Cause.** Only an agent with a signal could join a job with a stop request.

**Fix.** While other agents are registered and the stop has no outcome, any agent joins
(`agent/stopped_job.py`). It exits with status 4 when the job has ended, or after a progress timeout
without a coordinator.

**Test.** `test_agent_that_starts_after_a_stop_takes_the_files_of_leaving_hosts` in
`tests/cluster/test_preemption_at_the_end.py`.

**Notes.** The refusal takes longer while a stop is in progress. The first fix looked only at leases, which
paused hosts lose, so [an agent without a lease](bug-stopped-job-refuses-probed-member.md) admits it too.
