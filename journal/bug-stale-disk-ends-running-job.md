# A joining host with another job's commits ended the running job

**Found by** an independent model-run review of the changes to commits. No release had this bug.

**Symptom.** A host joined with the state directory of an earlier run that had another `batch_size` and more steps.
Every agent exited with 2.

**Cause.** The head with more steps was chosen first and checked afterwards, and a failed check ends the job.

**Fix.** The [same check before the choice](bug-stale-disk-replaces-warm-start.md). It also excludes a history that is
past the job's last step. The host archives its files and joins.

**Test.** `test_host_of_another_job_joins_and_keeps_its_files`, cases `seed` and `max_steps`.
