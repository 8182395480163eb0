# Local snapshots kept the space that a hand-over needed

**Found by** an independent model-run test of 0.5.0.

**Symptom.** Of 5 members, one was destroyed and three got SIGTERM. The remaining disk had 1.13 times the model's size. Copies failed with ENOSPC for the whole
notice, beside 9 MB of snapshots that were useless without the other members, and the commit was lost.

**Cause.** Only a host's own commit made room, by an estimate from the free space.

**Fix.** Any creation or write in the commit directory that fails with ENOSPC or EDQUOT deletes the snapshots, and is repeated once. That covers hand-overs, repairs,
heads and the stripes of other hosts. An estimate before each copy was rejected: it misses quotas and concurrent writers. The estimate before a commit remains, since
some file systems report a full disk only at the fsync, which is never repeated.

The pieces of a commit that was never published also stayed until the next generation. After its fence, a hand-over now tells a receiver that has failed to delete them. It names
only generations that were known before the fence, since a replaced coordinator could otherwise delete its successor's next commit.

**Cost.** None while the disk has space.

**Tests.** `test_commit_files_take_the_space_of_snapshots` and `test_copies_take_the_space_of_a_commit_that_was_never_published` in `tests/checkpoint`.
