# A hand-over counted copies that were being deleted

**Found by** an independent model-run test of recovery.

**Symptom.** The remaining host was slowly deleting surplus copies. The hand-over copied 0 bytes, and
the deletion then removed all segments.

**Cause.** Deletion stopped only on hosts that were sent copies.

**Fix.** Every remaining host first finishes its deletions and retains the rest, and only then lists its
files. One that does not confirm this is only a source.

**Test.** `test_copies_that_a_pending_deletion_removes_do_not_count` in
`tests/checkpoint/test_hand_over.py`.

**Notes.** Canceling the deletion was rejected: that of the last commit frees the space for the copies.
Cost: two more calls of each remaining host.
