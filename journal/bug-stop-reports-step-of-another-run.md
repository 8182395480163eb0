# `stop` reported the step of a spare's unrelated run, and the job could not resume

**Found by** an independent model-run test of the cluster. 0.4.0 did not have this bug.

**Symptom.** The job had step 162, and a spare's disk step 696 of a run with another seed. A `stop` before the first generation
printed 696. A spare without a head stored that step in its status, and after `resume` it blocked every generation.

**Cause.** [An earlier fix](bug-early-stop-lowers-reported-commit.md) took the highest step of all heartbeats. Its filter needed a
head in etcd and different history IDs, so it failed with an empty etcd and with runs that 0.4.0 began.

**Fix.** A heartbeat exceeds etcd's head only with the same nonempty history ID. `select_latest_commit` takes the history of the
most recent head. No agent stores a step from another agent's heartbeat in its status.

A head also has a hash of the settings that no resume may change. An agent omits the step of a disk with another hash from its
heartbeats and its summary, and keeps it in its status file.

**Cost.** A field in the head. After a restore of etcd, `stop` prints the backup's step if only spares without a head know a later one.

**Tests.** `test_stop_does_not_adopt_the_step_of_another_run` and `test_stop_ignores_a_disk_with_other_settings` in
`tests/cluster/test_stop_with_stale_records.py`.

**Limits.** Heads of 0.4.0 have no hash, and it covers neither input, model code nor warm start (an expected failure of the second
test). An agent knows those only once its workers run, and a `stop` does not wait for that. The origin hash in `history_id` covers
them, but differs after changes that a resume accepts, so it would hide the job's own step.
