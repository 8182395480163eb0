# `verify` ignored head files

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With one flipped bit in the only head at `commit.url`, `verify` of the state directory
exited with 0. After the loss of the hosts, nothing could resume.

**Cause.** Only the manifest and the segments were listed. The reader skips a corrupt head if another
store has an intact one.

**Fix.** Every copy of the commit's head is verified, and `commit.url` must have one.

**Test.** `test_damaged_head_is_a_problem` in `tests/checkpoint/test_verification.py`.

**Notes.** A host without the head is no problem: it may be a spare, or have left before the commit.
