# Leaving hosts that could not write to `commit.url` stalled the job for the progress timeout

**Found by** an independent model-run review of the cluster's fixes. Two of four hosts got SIGTERM while `commit.url` was
read-only on them alone. Training paused for 132 s.

**Cause.** No host is left out for a storage error if too few would remain. That count omitted the leaving hosts, and then
subtracted their errors too. Without an exclusion, the members [retried the last commit](bug-signal-during-outage-replays-steps.md).

**Fix** (`Exclusions.mark_agents`). It counts the ready hosts without an error.

**Cost.** The members still retry for the two host timeouts that distinguish this fault from a common outage.

**Test.** `test_commit_is_not_retried_with_leaving_members_that_alone_cannot_write` in `tests/cluster/test_common_faults.py`.
