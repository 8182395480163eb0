# A long etcd outage stopped training and discarded its steps

**Found by** an independent model-run test of faults under load.

**Symptom.** After the progress timeout the generation was ended as stalled, and 4,666 finished steps
were rolled back.

**Cause.** A commit that waited for etcd counted as a stalled commit, and a stall reloads all rows.

**Fix.** Time in which the driver waits for the store is no stall. No recovery could begin in it anyway.

**Test.** `test_etcd_outage_longer_than_the_progress_timeout_discards_no_step` in
`tests/cluster/test_blocked_progress.py`; the scenario `lose_etcd_for_long`.
