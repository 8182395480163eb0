# After etcd was emptied, a longer run from another warm start replaced a trained run

**Found by** an independent model-run test, by reading. Only unreleased code had it.

**Symptom.** etcd was emptied while the members were paused, and `warm_start.path` got another export, as after a rollback. A new agent
started from that and committed step 50. A member returned with step 400 of the earlier warm start, and its run replaced the new one.

**Cause.** A longer run may replace another because it has all of its steps. The two were compared by the job's fingerprint, which has only
the presence of `[warm_start]`, and not the initial values of a factory either.

**Fix.** The run's record has a hash of the initial model, which the coordinator stores before the first commit. Runs with different hashes
do not replace each other, so the returning member's disk is refused and left unchanged.

**Test.** `test_trained_new_run_does_not_yield_to_a_longer_one_from_another_warm_start` in `tests/cluster/test_emptied_store.py`.

**Cost.** One more write to etcd at the start of a warm start or of a factory's model.
