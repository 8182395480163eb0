# An unmounted warm start let the descendant of a withdrawn model be published

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A night was interrupted, its warm start was rolled back, and the night resumed while the warm start's mount
point was empty. It published to its separate output with status 0. 0.4.0 did so too.

**Cause.** An absent location has no rollback markers, and counted as deleted. A deleted warm start must not block a job.

**Fix, in part.** If the location keeps an earlier export, the job records its directories up to the mount point, with
their inode numbers. If the location has no export at the end, the model is withheld with status 3 when the mount point
is no longer one, or when the nearest existing directory is empty and has another inode. A deletion causes neither.

**Cost.** A location that is deleted and created again as an empty directory can count as unmounted. So can a deleted
one that another host checks, if its mounts or local copies differ. `shardembed export` then publishes.

**What remains.** After a move, the path looks exactly as after a deletion. Withholding for every absent location would
block jobs whose warm start was deleted on purpose, which `test_warm_start_must_be_readable_or_absent_at_the_end`
forbids. A job that began before 0.4.1 has no record.

**Test.** `tests/export/test_warm_start_volume.py`, in which the move is an expected failure. The tests replace
directories and `os.path.ismount`, and mount no volume.
