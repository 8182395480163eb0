# With `commit.url`, a new host with other settings ended the job

**Found by** an independent model-run review of the fixes to the choice of members. Three members lost etcd for about
30 s, while a new agent with another seed reached it. All members exited with status 2. 0.4.0 does the same.

**Cause.** With `commit.url` one host may train, so the new agent was elected and started a generation alone.
`check_commit` failed, and that failure became the job's outcome in etcd.

**Fix.** An outcome with status 2 from the planning phase has the fingerprint of the job that was refused, and ends only
agents with that fingerprint (`Outcome.applies_to`). The others elect a coordinator, whose generation deletes it.

**Rejected.** Not storing the outcome. If all hosts were restarted with other settings, `status` would not show the
error, and late agents would wait for hosts that have exited.

**Cost.** A field of the stored outcome. `status` shows the error until the members are back. An agent that is still
starting exits only once it knows its fingerprint. An agent without workers has none, and exits.

The fingerprint lacks `[warm_start]`, whose path may differ between hosts. So a refusal for that table names
[fingerprints that cover it](bug-refused-warm-start-leaves-hosts-waiting.md). Using those always would let hosts with the
same wrong seed and other paths wait.

**Tests.** `test_new_host_with_other_settings_does_not_end_the_job_of_a_paused_member` in
`tests/cluster/test_local_faults.py`, and the last one of `tests/cluster/test_minority_coordinator.py`.
