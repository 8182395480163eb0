# A late coordinator lost its heartbeat tree, and stayed overloaded

**Found by** the project, in [a run on 500 machines](../design/faults-on-many-machines.md).

**Symptom.** When 120 hosts returned from a partition, the coordinator's received bytes fell from 1.2 to 0.1 MB/s while its core stayed saturated,
a third of it in the kernel. After 15 s only 5 of 495 hosts counted as connected, and it resigned. It had no shards.

**Cause,** by reading. No profile was taken. Two rules turned a delay into more load:

- A relay refused heartbeats when its last response was a quarter of the host timeout old. Each of its agents then called the coordinator, and
  each call that timed out needed a new connection and a handshake.
- Relays were chosen by position among the connected agents. Each late agent shifted all groups to relays without a response, and below 64 connected agents there were none.

**Fix.** While the coordinator's kernel acknowledges a relay's call, the relay buffers heartbeats, and its agents count theirs as failed without a call of their own.
One whose periodic direct heartbeat is answered continues directly. Relays remain when agents arrive or are late, and only groups that grow too large are split.

**Tests.** `tests/cluster/test_heartbeat_tree.py` and `test_only_a_destination_that_has_received_a_call_is_late`. They use the new interfaces, so they
fail on the old source without showing the overload.

**Evidence for the effect is weak.** 130 simulated agents ran on a machine with a load above 400, once per case:

| Case | Before | After |
|---|---|---|
| The coordinator is suspended three times for half of the host timeout | 3 resignations | None |
| It has 30% of a core | No commit in 120 s | A commit after 51 s, and six resignations in the whole schedule |
| It has 15% of a core | No commit in 120 s | The same |

The calls that it answered in the 3 s after a suspension did not differ clearly: 117 to 429 before, 263 to 332 after. The run on 500 machines was not repeated.

**Cost.** None measured.
