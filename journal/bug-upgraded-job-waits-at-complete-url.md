# An upgraded job did not resume from a complete `commit.url`

**Found by** an independent model-run test of the cluster's fixes.

**Symptom.** A job that 0.4.0 began got a URL at its upgrade. All hosts were lost, and etcd was restored from a backup made before
the upgrade. New agents exited with 75 at the wait timeout. No release had this bug.

**Cause.** The [comparison of runs](bug-other-run-at-url-counts-as-successor.md) required the manifest of the backup's head, which was never at the URL.

**Fix.** If no host has a head, `select_restored_head` accepts the store's head as a predecessor when its step and time are within
the run at the URL. A head on a host still needs its manifest.

**Cost.** The limit of that comparison now includes a job that had no URL before: while none of its disks is connected, it continues
a longer, concurrent run with its job ID and settings at the URL, as it would with an empty etcd.

**Test.** `test_backup_from_before_the_move_to_a_url_needs_no_manifest` in `tests/checkpoint/test_histories_without_id.py`.
