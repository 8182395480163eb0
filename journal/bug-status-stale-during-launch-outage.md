# `stop` did not reach a `train` run that waited for storage at its launch

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `stop` exited with 1, "has no running agent", and the run trained when the storage returned. `status` showed the previous
run, which [another fix](bug-launch-outage-not-in-status.md) ended.

**Cause.** Only agents read stop requests, under a job ID that a new directory does not have yet.

**Fix.** `train` locks the file `stop-request`. If no agent is registered, `stop` extends that file and waits for the lock. The
launcher treats that like SIGTERM. A process ID was rejected, because it is wrong in another container.

**Test.** `test_stop_ends_the_wait_for_storage_at_the_launch` and `test_stop_ends_failed_restarts`.
