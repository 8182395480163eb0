# The last commit of the only receiver delays its copies

**Fixed** by the [replication state machine](replication.md). The text below describes 0.4.1.

**Found by** an independent model-run test of the control plane.

**Symptom.** The outbound link of one of four members fell from 100 to 5 Mbit/s, the spare's disk was frozen, and the other
three members got a notice of 30 s. The reported commit was lost with their disks in four of four runs.

**Cause.** The spare is correctly left out, so the slow member must copy 59 MB, from 12 s after the signal. Its part of the last commit
keeps its outbound queue full, which delays each request and acknowledgment by 0.8 s. It reads one block of a piece per round trip.

**Not fixed.**

| Option | Result |
|---|---|
| Read up to three blocks of a piece at a time | Built and removed: both of two runs still lost the commit. Concurrent reads took 3 to 7 s, probably for the slow start of new connections |
| End the last commit, which empties the queue | Not built. Whenever the predicted time is too low, it [discards finished steps](bug-slow-member-delays-hand-over.md) |

**Test.** `test_last_commit_does_not_occupy_the_link_of_the_only_receiver` in `tests/cluster/test_early_hand_over.py`
is an expected failure. It shows only the decision to continue that commit, not the delay on a link.
