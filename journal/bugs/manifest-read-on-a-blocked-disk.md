# A hand-over waited for a read of its own blocked disk

**Found by** testing a suspicion of an independent model-run test.

**Symptom.** Without etcd, the agent that requested the copies of leaving hosts read the manifest from its own disk, which then blocked. No file was copied,
although another leaving host had the whole commit. A disk that blocks earlier does no harm: its inventory times out, and the manifest is read from a peer.

**Cause.** The state machine requested each manifest once, and a local read has no timeout. A coordinator would wait in the same way until it resigned.

**Fix.** When a host reports a blocked disk, running reads of manifests are repeated, without the blocked disks if the others suffice. Ranking such an agent last in
`select_driver_id` would not have covered a coordinator.

**Cost.** At most one more read of a manifest per blocked disk.

**Test.** `test_driver_reads_the_manifest_from_a_peer_if_its_own_disk_blocks` in `tests/cluster/test_hand_over_to_peers.py`.
