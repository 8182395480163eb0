# `resume --from-commit` refused a restored backup

Found by an independent model-run test of 0.5.0.

**Symptom.** After the disks were restored from an older copy while etcd kept the run, the job waited, `status` listed no disk, and
`resume --from-commit` advised to start the agent that was already running.

**Cause.** An agent that had joined a run omitted its disk's commit from its record.

**Fix.** It records that commit until the disk accepts a file. `status` lists it unless the job runs or has finished.

**Cost.** One more write to etcd for each agent that resumes.

**Test.** `test_restored_backup_can_be_resumed_while_etcd_has_the_run`.
