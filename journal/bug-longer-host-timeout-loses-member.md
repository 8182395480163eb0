# A member with a longer `--host-timeout` was lost in every generation

**Found by** an independent model-run test of recovery, by reading.

**Cause.** An agent sent 20 heartbeats in its own host timeout, and the coordinator judged them by its own. With ten times
the coordinator's value, a healthy host counted as disconnected between two heartbeats.

**Fix.** The reply to a heartbeat has the longest interval that the coordinator accepts.

**Rejected.** Refusing such a host. Jobs with slightly different values work, and must keep working.

**Test.** `test_member_with_a_longer_host_timeout_is_not_lost` in `tests/cluster/test_local_faults.py`.
