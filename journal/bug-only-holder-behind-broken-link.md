# One broken link to the only holder stalled every generation

**Found by** an independent model-run test of recovery.

**Symptom.** One of three new hosts could not reach the old agent that served the commit. Eight
generations failed in 150 s.

**Cause.** Restores read only over direct links, and probes cover only members.

**Fix.** All reads of commit files [fall back to the router](bug-partial-partition-blocks-restore.md).

**Test.** The case "the only holder" in `tests/checkpoint/test_routed_reads.py`.
