# A second run with another token displaced the first

**Found by** an independent model-run test of the control plane. Four agents with the same job ID and another token
waited beside a job of four. When that job lost a host, its coordinator resigned, the second run took the role with
empty disks, and nothing was committed.

**Cause.** A refused handshake counted as a broken link, so the agents kept their leases and counted as voters.

**Fix.** An agent exits with status 2 if a coordinator that has started a generation in its term refuses its
handshakes for two leases. It does not exit at the first refusal: another program may have the port of a dead
coordinator, and a single misconfigured host that started first would refuse all others. Such a host is outvoted
within that time. An agent that has been in a generation never exits for this reason. Until the exit, the [rules
for a minority](bug-cut-off-spares-depose-coordinator.md) keep the first run's coordinator.

**Test.** `test_second_run_with_another_token_or_release_is_refused` in `tests/cluster/test_host_exclusions.py`.
