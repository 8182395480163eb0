# A restored etcd stopped a resumed job again

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A backup taken between `stop` and `resume` was restored. All agents exited with 75, and
restarted ones with 4.

**Cause.** The stop request was empty, and `resume` left no trace outside etcd.

**Fix.** A request has a nonce, which `resume` [records as
superseded](bug-restored-etcd-replays-old-outcome.md). An empty request of an earlier release is
identified by its revision.

**Test.** `test_backup_of_an_ended_run_does_not_end_a_later_one[stop]` in
`tests/cluster/test_run_outcomes.py`, in which the agent also restarts while etcd is down.
