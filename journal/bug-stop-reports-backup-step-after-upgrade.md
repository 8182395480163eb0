# `stop` prints a backup's step for a job that 0.4.0 began (open)

**Found by** an independent model-run test of the control plane.

**Symptom.** After a restore of etcd, `stop` before the first generation said step 200 instead of 583. No commit was lost.

**Cause.** Without a history ID, an agent cannot show that its later step belongs to the run in etcd.

**Failed attempt.** Trusting such a step made `stop` report another run's, and blocked the resume.

**Test.** `test_agent_of_a_job_without_a_history_id_reports_a_later_step_than_the_backup`, which is expected to fail.
