# A hand-over without etcd omitted the pending head

**Found by** an independent model-run test of the core under faults. 0.4.0 has the bug.

**Symptom.** etcd's disk stalled with a head update pending. Three of 6 hosts got SIGTERM and were deleted 45 s later.
etcd then applied the update, and the job waited forever for files that nobody had copied.

**Cause.** The proposed head came from the last generation, which was a later one that had blocked before its fence.
Also, the stalled etcd still renewed leases, so the coordinator took the failed reads for its own fault. It resigned after
16 s and canceled the copies, although nobody could be elected.

**Fix.** The coordinator keeps the proposed head until a later generation has fenced the update. When its reads fail, it
makes the agents read the store, and resigns only if one that has workers reports a success.

**Test.** `tests/cluster/test_stalled_store.py`.

**Notes.** Cost: a heartbeat field. A coordinator that is killed during an outage of etcd still has no successor, so hosts
that get SIGTERM afterwards copy nothing. They stay, and count as lost if their notice ends first.
