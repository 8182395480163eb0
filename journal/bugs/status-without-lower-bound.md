# Just after etcd was emptied, `status` showed no commit as if that were certain

**Found by** an independent model-run test, whose checker saw step 755 and then none.

**Cause.** Until the agents have elected a coordinator, `status` has only the records of etcd. It marks their step as a lower bound by
`min_committed_step`, but without a commit that was null, as in a coordinator's exact answer.

**Fix.** It is 0 then, as in the message of `stop`. `committed_step` stays null, because the head of a disk need not have been reported.
It costs nothing.

**Test.** `test_stop_reports_no_step_of_a_disk_if_etcd_has_no_run` in `tests/cluster/test_stop_with_stale_records.py`.
