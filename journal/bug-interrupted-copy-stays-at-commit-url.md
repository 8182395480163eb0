# An interrupted copy of a commit was never deleted

**Found by** an independent model-run review of the changes to commits, as a suspicion. No release had this bug.

**Symptom.** A copy for a job with another last step that ended before its head left up to a whole commit at `commit.url`.
This was shown in one process, not with a killed `train`.

**Cause.** A job deletes only files with its own ID, and the next run chooses another random one.

**Fix.** Copied files have the label `copy-`. Any job's deletion removes those of an ID that has no other file, if they are
30 minutes old, the URL has no valid pin and a second listing agrees. The copying process holds a pin. One that was
suspended for longer finds its files missing, and writes no head.

**Rejected.** An ID that is derived from the source would let two simultaneous runs write and delete the same names.

**Test.** `tests/checkpoint/test_interrupted_copies.py`.
