# A restored etcd ended a running job with an old outcome

**Found by** an independent model-run test of recovery.

**Symptom.** After a backup of a finished run was restored, the agents of a later run exited with 0 as
"finished" at step 327 of 1,000,000.

**Cause.** An agent accepted every stored outcome except the one that it had seen at its start.

**Fix.** Each transaction that replaces or deletes an outcome or a stop request adds its nonce to the
record `superseded`. Agents remember those nonces, also in `superseded.txt` of their state directory,
`read_state` ignores records that have one, and the coordinator deletes them.

**Test.** `test_backup_of_an_ended_run_does_not_end_a_later_one` and
`test_agent_ignores_the_restored_records_of_all_earlier_runs` in `tests/cluster/test_run_outcomes.py`.

**Notes.** A generation number in the outcome was considered first. It cannot order two runs of which the
second began no generation, nor tell a restored stop request from one made just after the restore. Costs:
a new record in etcd, which keeps the last 256 nonces, and a new file. A record that release 0.4.0
superseded is not recognized, nor is any by an agent with a new state directory that first reads etcd
after the restore.
