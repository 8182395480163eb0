# A spare forgot the reported step at its second restart

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After etcd was emptied, a restarted spare rightly waited for the members. After its exit at the wait timeout and
another restart, it trained from step 0, although it had seen step 600 reported.

**Cause.** Its only record is its status file. The first restart read the step, but overwrote the file without it.

**Fix.** `load_reported_commit` returns that commit, so the new status keeps it.

**Cost.** A restart no longer makes a spare give up that commit. Its state directory must be deleted, as the message says.

**Test.** `test_spare_keeps_the_reported_step_through_two_restarts`.
