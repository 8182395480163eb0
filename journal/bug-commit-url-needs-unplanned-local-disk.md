# With `commit.url`, each commit needed local disk space that no plan counted

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Three agents with state disks of 24 MiB were refused with "use larger disks, or set
commit.url". With the URL they were accepted, and every commit after step 0 failed with `ENOSPC`.

**Cause.** The planner counts no disk space with a URL, since the local copy is only a cache. But the
writer treated that copy as it does without a URL: the upload reads it back, and its failure failed the commit.

**Fix.** `CachedCopy` wraps the local copy. After a failed create, write or fsync, the upload reads the
blocks that the disk has, and then the others from a queue of 16 MiB. The partial file is deleted, and the manifest
records the piece as missing, which readers of all releases accept. The next file tries the disk again.
A joining host gets such a segment only when the URL has it.

**Tests.** `tests/checkpoint/test_cached_copies.py`.

**Rejected.** Writing only to the URL after a failure, as long as the disk is excluded, would roll back
once in every 10 minutes. Counting the space in the plan would refuse jobs that the manual says work.

**Cost.** Without the cache, the snapshot lasts as long as the upload, so steps can wait for the snapshot
buffer, and a rollback reads the URL. The disk is full for a moment in each such commit. A cache that
is written but then cannot be read back still fails that commit.
