# An agent deleted the user's files in `snapshots`

**Found by** an independent model-run test of commits and hand-overs.

**Symptom.** The state directory was the root of a volume that already had a `snapshots` directory. Its
files were gone after the first commit.

**Cause.** The store deleted its whole listing except the kept snapshots.

**Fix.** Its listing has only this job's segments, records and attempts, so other files are neither
deleted nor counted. The cache in `listing` had the same fault, and now touches only names that are
keys.

**Test.** `tests/cluster/test_foreign_files.py`. The test of the listing cache now uses keys of the real
form.
