# Elections of etcd made a restarted agent count as a copy

**Found by** an independent model-run test of the core.

**Symptom.** An agent was killed and restarted at another address during a rolling restart or a short outage of etcd.
It exited with 2: its state directory "is a copy".

**Cause.** A record with the same disk ID that outlived three leases counted as renewed by a running agent. But each new
leader of etcd restarts all leases, and none expires without a leader.

**Fix.** The three leases must pass within one Raft term, and end before the read that still finds the record.

**Cost.** A real copy is refused only after three leases without an election.

**Test.** `tests/cluster/test_duplicate_registration.py`.
