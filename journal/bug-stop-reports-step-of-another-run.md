# `stop` reported the step of a spare's unrelated run, and the job could not resume

**Found by** an independent model-run test of the cluster. 0.4.0 did not have this bug.

**Symptom.** The job had step 162, and a spare's disk step 696 of a run with another seed. A `stop` before the first generation
printed 696. A spare without a head stored that step in its status, and after `resume` it blocked every generation.

**Cause.** [An earlier fix](bug-early-stop-lowers-reported-commit.md) took the highest step of all heartbeats. Its filter needed a
head in etcd and different history IDs, so it failed with an empty etcd and with runs that 0.4.0 began.

**Fix.** A heartbeat exceeds etcd's head only with the same nonempty history ID. `select_latest_commit` takes the history of the
most recent head. No agent stores a step from another agent's heartbeat in its status.

**Cost.** After a restore of etcd, `stop` again prints the backup's step for a job without a history ID, or if only spares without a head know a later one.

**Test.** `test_stop_does_not_adopt_the_step_of_another_run` in `tests/cluster/test_stop_with_stale_records.py`.

**Limits.** Heartbeats do not compare settings. With an empty etcd, `stop` prints the other run's step if no connected disk has a more recent head
(`test_stop_ignores_a_disk_with_other_settings`, an expected failure). The other run's spare can give its own step in its summary.
