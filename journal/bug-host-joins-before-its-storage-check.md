# A host with a hung `commit.url` joined again before its check left it out

**Found by** an independent model-run test of the core under faults. Each join cost another stall.

**Cause.** Its back-off of 1 s ended long before the three host timeouts that an exclusion takes. And the first commit
of the others ended the checks, before its own had timed out.

**Fix.** A check that has begun continues until its first result. A host does not join a running generation while a
check is pending, or fails without failing on a member (`delay_suspect_joins`).

**Not changed.** A generation that starts right after the failure can still include that host. Hosts notice a common
outage at different times, and only all members can commit their finished steps.

**Test.** `test_host_joins_only_after_its_storage_check` in `tests/cluster/test_degraded_members.py`.
