# `stop` printed a backup's step for a job that 0.4.0 began

**Found by** an independent model-run test of the control plane.

**Symptom.** After a restore of etcd, `stop` before the first generation said step 200 instead of 583. No commit was lost.

**Cause.** Without a history ID, an agent cannot show that its later step belongs to the run in etcd.

**Failed attempt.** Trusting such a step made `stop` report another run's, and blocked the resume.

**Fix.** `is_same_run` requires evidence: equal `start_time` in both heads, the backup's step and digest in the agent's event log,
or a backup whose time is between the start and the last commit of the agent's run. An agent with a head of 0.4.0 that
joined after the backup [reads the start time from its manifest](bug-stop-reports-backup-step-on-replaced-host.md).

**Tests.** `test_stop_of_a_job_without_a_history_id_reports_a_later_step_than_the_backup`, which replaces an expected failure
with mocks, and `test_heads_without_a_history_id_need_evidence_of_one_run`.
