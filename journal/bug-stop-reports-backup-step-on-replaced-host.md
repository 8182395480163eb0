# `stop` printed a backup's step if the host had joined after the backup

**Found by** an independent model-run test of the cluster's fixes.

**Symptom.** A host of 0.4.0 was replaced after a backup of etcd. After its restore and the upgrade, `stop` before the first generation
said step 50 instead of 1,314. No commit was lost.

**Cause.** `is_same_run` had no [evidence](bug-stop-reports-backup-step-after-upgrade.md): a head of 0.4.0 has no start time, and the
host's event log did not have the backup's step.

**Fix.** `load_start_time` reads it from the manifest in the agent's state directory.

**Limit.** Only three hosts have the manifest, and those of releases before 0.4.0 have no start time. Without either, the agent sends the backup's step.

**Test.** `test_stop_reports_the_step_of_a_released_head_on_a_host_that_joined_after_the_backup` in
`tests/cluster/test_stop_with_stale_records.py`, with an expected failure for the limit.
