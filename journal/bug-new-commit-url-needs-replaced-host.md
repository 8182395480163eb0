# The members' disks did not suffice for a move to another `commit.url`

**Found by** an independent model-run test of the core under faults. One of four hosts left, and the others made
further commits. After `stop` and a resume with a new URL, the commit could not be restored from all members' disks.
0.4.0 does the same.

**Cause.** With `commit.url`, a segment without a copy on a disk was not degraded. The rows that the former member
had written, and that no step had changed since, stayed only at the old URL. So did those whose copy a full disk omitted.

**Fix** (`select_uncached_segments`). Each view names the segments that no member has. A member rewrites its rows of
them in its next commit, if its disk has space for twice their size. They are not degraded, so no commit is started for
them and no head waits for them. A rewrite that leaves no copy either is not repeated in that generation. If a commit
cannot be restored, the message names the URL at which it was written.

**Rejected.** Reading the old URL, which the manifest has only without credentials, and which may be gone.

**Cost.** The first commit after the loss of a host uploads that host's rows again. After a start on empty disks it
uploads the whole model. `HostView` has a new field.

**Tests.** `tests/checkpoint/test_url_changes.py`.
