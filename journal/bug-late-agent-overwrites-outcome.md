# SIGTERM to a late agent replaced the outcome of a finished job

**Found by** an independent model-run test of the control plane.

**Symptom.** `status` changed from "finished" to "stopped: All hosts received a signal".

**Cause.** An agent is elected before it has listed the input and so can compare the stored outcome. The
end of its term was stored as the end of a run.

**Fix.** A term that began no generation, and in which no agent found work to do, leaves a finished or
failed outcome in the store.

**Test.** `test_late_agents_leave_a_finished_job_finished` in `tests/cluster/test_run_outcomes.py`.
