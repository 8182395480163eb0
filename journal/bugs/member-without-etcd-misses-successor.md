# A member without etcd never learned of a new coordinator

Found by an independent model-run test of 0.5.0.

**Symptom.** A dedicated coordinator and one member reached etcd 15 s after the others. The job went back from step 1,675 to 426, although no process had failed.

**Cause.** Only etcd told an agent of a new coordinator, and the successor waited 1 s for a member without a lease.

**Fix.** A training member without a lease and without a valid coordinator asks other members for theirs (`SuccessorLookup`). So the
[successor's wait](state-of-an-earlier-term.md#a-successor-gave-up-a-member-that-was-training) ends within a second, however long that member lacks etcd.

**Cost.** During an outage of etcd, each member makes up to 12 small calls a second.

**Limit.** A member that is paused for longer than its lease while a dedicated coordinator is replaced still counts as lost after 1 s.

**Test.** `tests/cluster/test_member_without_store.py`.
