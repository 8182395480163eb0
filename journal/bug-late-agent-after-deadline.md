# A late agent turned a finished or failed job into a stopped one

**Found by** an independent model-run test of the control plane.

**Symptom.** An agent that started after a deadline had ended its job waited for other hosts, exited with
75 and replaced the outcome. So did one after a failed job, and one with `--workers 0` never got the
outcome.

**Cause.** Only the outcome of a job that had reached its last step had a fingerprint, and only an agent
with workers could compute that.

**Fix.** Every outcome has a hash of the settings, which include the deadline
(`cluster/common/late_agents.py`). The result of a deadline is final while that hash is equal. An agent
without workers takes the outcome of a finished job if no coordinator appears for 20 s. A failed job is
tried again, since its cause may be gone; if that run times out before it trains, it ends with the stored
failure.

**Test.** `test_late_agent_gets_the_result_of_a_deadline`,
`test_late_agents_leave_a_finished_job_finished` and `test_late_agent_leaves_a_failed_job_failed` in
`tests/cluster/test_run_outcomes.py`.

**Notes.** A lone late agent of a failed job still waits for the wait timeout, as it cannot be told from
the first host of a retry.
