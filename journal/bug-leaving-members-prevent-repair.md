# Leaving members prevent the repair in their last commit

**Fixed** by the [replication state machine](replication.md). The text below describes 0.4.1.

**Found by** the checker of an independent model-run test under faults, in three of eight jobs at `685108a`. The code of 0.4.0 has the same refusal.

**Symptom.** A host was lost, and two of three members got SIGTERM before the next commit. That commit would not have survived
the loss of the remaining member and one leaving member. None of the jobs lost a commit.

**Cause.** A leaving host refuses copies, also those of `checkpoint/repair.py`, so too few hosts can take the lost pieces.

**Attempt, not merged.** With `includes_leaving=True` in that repair, the test passes. But the last commit then spends part of the
notice on copies to disks that are about to be deleted, and [slow copies](bug-slow-outbound-link-delays-copies.md) already lose
commits there. There was no time to measure that under faults.

**Test.** The expected failure in `tests/checkpoint/test_repair.py`.
