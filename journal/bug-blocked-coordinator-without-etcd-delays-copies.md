# Without etcd, a coordinator with a blocked disk delayed the copies beyond the notice

**Found by** an independent model-run test of the core. 0.4.0 loses the commit too.

**Symptom.** etcd was down, the coordinator's disk was frozen, and three other members of five got SIGTERM.
They were deleted 30 s later, and the reported commit was lost.

**Cause.** Timeouts added up. The hand-over began after 13 s, when the last commit and its recovery had failed, and
first called etcd. The coordinator then ended its term because of its disk, which canceled the hand-over, and
`PeerHandOver` waited for two more host timeouts.

**Fix.** The [copies beside an overdue commit](bug-slow-member-delays-hand-over.md) begin before those timeouts
end. They need neither etcd nor the coordinator's disk.

**Test.** `tests/checkpoint/test_early_copies.py`.
