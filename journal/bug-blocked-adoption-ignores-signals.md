# An adoption that blocked on a member's disk ignored SIGTERM

**Found by** an independent model-run test of the core.

**Symptom.** The coordinator's disk was frozen, and three other members of five got SIGTERM. They trained on for 120 s
without a hand-over, and their deletion lost the reported commit.

**Cause.** The control loop blocked in its event log before it requested the stop. Its successor's adoption waited for the
same disk. The rules for leaving hosts did not apply during an adoption, and the members' steps counted as progress.

**Fix.** Those rules apply to an adoption that has lasted a host timeout, and the
[event log](bug-frozen-disk-silences-heartbeats.md) no longer blocks its callers. With `fsfreeze`, the leaving
hosts had handed over and exited 15 s after the signal.

**Test.** `test_leaving_members_hand_over_during_a_blocked_adoption` in `tests/cluster/test_stalled_stop.py`.
