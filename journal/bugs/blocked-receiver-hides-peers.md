# A coordinator whose only receiver had a blocked disk did not look for others

**Found by** the [simulator](../design/replication-simulator.md).

**Symptom.** Hosts without etcd got SIGTERM. Their coordinator heard one remaining host, whose disk was blocked. Healthy hosts followed a second coordinator, and got no copy until
the copies to the blocked disk had timed out, which outlasts a usual notice.

**Cause.** `PeerCopies` asked for other agents only if no host remained, or a copy had failed.

**Fix.** A host with a blocked disk does not count as a receiver there either.

**Cost.** One poll of the known agents in that case.

**Test.** `test_coordinator_whose_only_receiver_has_a_blocked_disk_copies_to_other_agents` in `tests/replication/simulator/test_simulator.py`.
