# `verify` passed a backup that could not be restored

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A copy of `commit.url` without its segments was called intact. After the job had advanced,
`export` of the copy wrote the live job's model.

**Cause.** `open_commit` added the manifest's URL whenever a piece was missing, and then selected the
latest head again.

**Fix.** The head comes only from the given locations. The URL is added only for state directories,
which cache its files, and `verify` prints what it has read.

**Test.** The two tests of backups in `tests/checkpoint/test_verification.py`.

**Notes.** A directory's name does not tell a state directory from a copy of a URL, which may also be
called `commits`. The manifest's piece does: only the URL and its copies have the last one.
