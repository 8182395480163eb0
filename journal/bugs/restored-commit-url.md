# A restored `commit.url` could not be resumed

**Found by** a model-run review of the restore of backups.

**Symptom.** The URL was restored from an older backup, etcd was not, and the disks were gone. The job waited for the later commit, and `resume --from-commit` refused the one at the URL.

**Cause.** That command has no job file. It knows only the heads in the agents' records, which were those of their disks.

**Fix.** An agent also records the head that it finds at the URL, if that neither continues the job's nor is the reported one. `status` lists it while the job is blocked.
Continuing it automatically would give up a reported commit whenever a listing is stale or the wrong bucket is mounted.

**Cost.** None for a healthy job, whose records stay the same.

**Test.** `test_restored_backup_of_the_commit_url_can_be_resumed` in `tests/cluster/test_unrelated_disks.py`.
