# Nothing committed after an etcd with a password was restored

**Found by** an independent model-run test of the control plane.

**Symptom.** After `etcdctl snapshot restore`, the agents waited for the healthy store for good.

**Cause.** etcd's simple token contains a Raft index, and a request blocks until etcd reaches it. A
restore resets the index. The client discarded a token only after an error reply.

**Fix.** A token is also discarded when a call with it has run into read timeouts for 5 s.

**Test.** `test_token_from_before_a_restore_is_replaced` in `tests/metadata/test_etcd_changes.py`, on a
real etcd.

**Notes.** Discarding it at every timeout would bring back the storm of password hashes on an overloaded
etcd (operational-faults.md). The cost now is at most one hash per agent and 5 s, and only while calls
time out.
