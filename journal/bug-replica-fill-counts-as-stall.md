# A busy replica fill counted as a stall

**Found by** an independent model-run test of training and the planner.

**Symptom.** On a slow link, each generation ended at the progress timeout until its doubling sufficed.

**Cause.** Only finished tasks were activity, and none finished during the transfer.

**Fix.** [Each part](bug-replica-fill-exceeds-planned-memory.md) finishes tasks, and received bytes
count as activity until the fill ends.

**Test.** `tests/training/test_replica_fill.py` bounds the parts. The rate-limited link was tried only
in the independent test that found the bug, which is not in this repository.
