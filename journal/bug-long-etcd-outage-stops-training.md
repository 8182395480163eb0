# A long etcd outage stopped training and discarded its steps

**Found by** an independent model-run test of faults under load.

**Symptom.** After the progress timeout the generation was ended as stalled, and 4,666 finished steps
were rolled back.

**Cause.** A commit that waited for etcd counted as a stalled commit, and a stall reloads all rows.

**Fix.** Time in which the driver waits for the store is no stall. No recovery could begin in it anyway.

**Test.** `test_etcd_outage_longer_than_the_progress_timeout_discards_no_step` in
`tests/cluster/test_blocked_progress.py`; the scenario `lose_etcd_for_long`.

**A wrong first version.** It excused every pending call to the store, so a coordinator whose own call hung was never
replaced. `test_coordinator_without_progress_is_replaced` showed that. A call is now excused for 10 s, and beyond
that only while calls keep failing and are repeated.
