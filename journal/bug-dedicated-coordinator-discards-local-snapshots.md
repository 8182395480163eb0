# With a dedicated coordinator, a restart discarded the local snapshots

**Found by** an independent model-run test of large clusters. After all agents were killed, training resumed at the
last commit although every member had a newer local snapshot.

**Cause.** A former member was elected, and was left out of the next generation as the dedicated coordinator. The
snapshots then lacked its part.

**Fix.** The coordinator stays a member for the generation that commits the snapshots, as it does for finished
steps after a fault.

**Cost.** It keeps its shards until the next change of members, and its loss is then also that of a host.

**Test.** `test_dedicated_coordinator_with_a_local_snapshot_is_a_member_after_a_restart` in
`tests/cluster/test_member_choice.py`.
