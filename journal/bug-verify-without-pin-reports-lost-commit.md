# `verify` without write access reported lost files

**Found by** an independent model-run test of the operator's tools.

**Symptom.** On a read-only mount of a running job, `verify` exited with 1 because the job had deleted
the files of the commit meanwhile.

**Cause.** The failure to create a pin was suppressed.

**Fix.** Where a pin fails, the reader opens all commit files of the directory first, and reads through
those descriptors. If files of an unpinned location disappear all the same, as on S3 or NFS, the command
exits with 75 and names the pin.

**Test.** The last two tests in `tests/checkpoint/test_verification.py`.

**Notes.** Retrying was the first idea. It never ends if a verification takes longer than the commit
interval. The deleted files take disk space until the reader exits, as they do with a pin.
