# The wait for a silent host ignored the deadline

**Found by** a model that read the project's records and the coordinator's rules.

**Symptom.** The rule kept a generation for up to half the progress timeout, however near
`training.deadline` was. This was shown on the rule, not on a cluster.

**Cause.** It weighed only the cost of a replay.

**Fix.** With `stop_at_deadline`, the wait ends when only the time for a recovery is left before training
must stop.

**Test.** `test_silent_host_is_not_awaited_past_the_deadline` in
`tests/cluster/test_blocked_progress.py`.
