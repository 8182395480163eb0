# The rerun of a trained job exported below a bare mount point

**Found by** reading the limits in the journal of 0.5.0.

**Symptom.** A first job had committed its last step, and was run again on a machine without the mount of `--output`. It exported below the mount point, with status 0.
If the first attempt had ended before its publication, the real output never got the model.

**Cause.** Such a rerun creates a deleted output again, and took the missing `location.json` for a deletion.

**Fix.** A run records the number of components of its output's mount point. If that has fallen, the rerun waits as in an outage, and names the remedy.
The path itself is not recorded, because exports carry this record. Runs of earlier releases have no such number, and behave as before.

**Cost.** A deleted output that is also on a shallower mount now needs the `location.json` that the message gives.

**Not fixable.** A new run has no record. A bare mount point and a new directory are then the same empty directory, and automounters and containers list no intended mounts.

**Test.** `test_rerun_of_a_trained_job_exports_nothing_below_a_bare_mount_point` in `tests/cluster/test_bare_mount_points.py`.
