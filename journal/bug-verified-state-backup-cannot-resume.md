# `verify` passed a copy that `train` could not resume

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A commit fell between the copy of the hosts' files and that of `metadata.sqlite`. `verify`
exited with 0, and `train` with 1.

**Cause.** `train` resumes from the later of the two heads, and `verify` did not read the database.

**Fix.** `verify` reads a temporary copy of the database. If its head is later and cannot be restored
from the directory, it fails and names the remedy.

**Test.** `tests/cluster/test_state_backups.py`, which also applies the remedy.

**Notes.** Letting `train` fall back to the hosts' head was rejected: it cannot tell such a copy from
lost files, and must never resume from an older commit by itself. A later head alone is no error, since
a crash after the commit point leaves one with all of its files.
