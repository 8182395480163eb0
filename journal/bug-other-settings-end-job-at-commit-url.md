# With `commit.url`, a new host with other settings ends the job (open)

**Found by** an independent model-run review of the fixes to the choice of members. Three members lost etcd for about
30 s, while a new agent with another seed reached it. All members exited with status 2. 0.4.0 does the same. No commit
is lost.

**Cause.** With `commit.url` one host may train, so the new agent is elected and starts a generation alone.
`check_commit` fails, and that fatal failure becomes the job's outcome in etcd.

**Not fixed;** no change was tried. The same failure must still end a job whose hosts were all
restarted with other settings. A fix has to tell that case from this one, and then end only the new agent.

**Test.** `test_new_host_with_other_settings_does_not_end_the_job_of_absent_members` in
`tests/cluster/test_minority_coordinator.py`, marked as expected to fail.
