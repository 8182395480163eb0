# After a restore of etcd, an early signal or `stop` lowered the reported commit

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Step 612 was reported, and etcd was restored to step 200. After SIGTERM or `stop` before the first generation, the
summaries, `status` and `stop` gave step 200, or null with an empty etcd. A spare so lost its only record of the reported step, and later committed step 0.

**Cause.** Before a generation the coordinator knew only etcd's head. Each agent copied its summary into the status file.

**Fix.** Heartbeats have the agent's reported commit, if it is [of the job's history](bug-stop-reports-step-of-another-run.md). `apply_latest_commit` raises
the summary of a stopped run to it, on the coordinator and on each agent. `stop` and `status --etcd` also read that summary.

**Tests.** `test_end_before_a_generation_keeps_the_reported_commit` and `test_stop_keeps_the_reported_step_of_a_spare` in
`tests/cluster/test_stop_with_stale_records.py`.

**Limit.** `stop` prints the backup's step if no agent that knows a later one has reached a coordinator.
It reads only etcd. `test_stop_without_agents_reports_the_step_after_the_backup` is an expected failure; no fix was tried.
