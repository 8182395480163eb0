# `status` did not name an outage of the input at the launch

**Found by** the fault campaign's scenario `lose_storage_at_start`.

**Symptom.** Agents and `train` that started during the outage waited and printed the cause. But `status --state-dir`
failed with "No agent has written a status", or showed the previous run as stopped.

**Cause.** The widths of dense vectors are read from the input before an agent exists, because its workers need them.
Only agents wrote a status. The same held while `train` waited for `commit.url` to choose its job ID.

**Fix.** `report_startup_waits` writes the cause each second, from the first failure on. It holds the directory's lock,
keeps the reported step of the previous status, and leaves the status of another job ID alone.

**Test.** `tests/cluster/test_startup_status.py`, and that scenario.

**Notes.** `status --etcd` needed [a new kind of record](bug-launch-outage-not-in-metrics-or-etcd.md).
