# An undeletable pin stopped all deletion

**Found by** an independent model-run test of recovery.

**Symptom.** Another user's expired pin in a sticky directory kept 60 of 60 commits, and nothing was
logged.

**Cause.** The first error ended the pass, and nobody read the result of its future.

**Fix.** A pass tries every file, except in an outage. Its first error is logged, once until it changes.

**Test.** `test_undeletable_file_does_not_stop_other_deletions` in `tests/checkpoint/test_retention.py`.
