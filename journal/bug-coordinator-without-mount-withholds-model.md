# A coordinator without the warm start's mount withholds a good model

**Found by** an independent model-run test of the fixes.

**Symptom.** After commit 0, only the coordinator of three agents loses the mount. All exit with 3, although nothing was
rolled back. A rerun with the mount publishes. This is a regression of [an earlier fix](bug-unmounted-warm-start-hides-rollback.md).

**Cause.** `describe_withdrawn_warm_start` returns a refusal from the coordinator's view, not an outage.

**Open.** No fix was run. By reading, an outage error alone would only make the job wait: a coordinator resigns if its host
check fails while another's works, and `HostChecks.advance` drops the check of the warm start at the first commit. A later
check must accept a deleted warm start, so each agent would need the recorded inodes. There was no time for that change.
The earlier fix stays, because publishing the descendant of a withdrawn model is worse than this refusal.

**Test.** `test_coordinator_without_the_warm_start_mount_is_replaced` in `tests/cluster/test_withheld_valid_models.py`,
an expected failure.
