# Without etcd and a coordinator, leaving hosts copied nothing

**Found by** an independent model-run test of the core under faults, by reading, and reproduced with real agents.

**Symptom.** etcd was down and the coordinator was killed. The hosts that then got SIGTERM stayed idle until their notice
ended, and the remaining disks could not restore the reported commit.

**Cause.** Only a coordinator requested copies, and only etcd elects one.

**Fix** (`PeerHandOver`). After two host timeouts without a coordinator, a leaving agent with last copies polls the agents that
it knows: the members of its last generation, and those that recent heartbeat replies have named. If none of them has a
coordinator, one leaving agent runs the hand-over that a coordinator runs without etcd. It deletes nothing and releases nobody.

- A request cancels a receiver's previous one, so all agents choose the same driver from the replies. It stops when a
  coordinator answers. Two drivers only make each other's attempts fail, and the next poll leaves one.
- The lost coordinator may have stored a head that no host knows. So the pieces of later commits are copied too.

**Tests.** `tests/cluster/test_hand_over_without_coordinator.py`.

**Costs and limits.** One more method, and up to 16 addresses of spares in each heartbeat reply. Each leaving agent calls every
agent that it knows, once a second, or less often above 100 hosts. An agent that starts during the outage knows no other. It
is a source and a receiver if it has its earlier address, but a signal to such agents alone starts no copy.

**Not built.** Copies by each leaving host on its own would cancel each other, and could not tell which receivers remain.
