# Without etcd, SIGTERM to all agents took the wait timeout

**Found by** an independent model-run review of hand-overs.

**Symptom.** With etcd down, agents that all had the signal still ran after four progress timeouts. 0.4.0
exited after two.

**Cause.** A wait for the metadata store had ceased to count as a stall, and the rule for leaving hosts
ended the generation only if a receiver was connected.

**Fix.** Without a receiver, that rule ends the generation when a call of the store has taken a progress
timeout. The exit check still applies.

**Test.** `test_last_commit_waits_for_the_metadata_store_until_the_progress_timeout` in
`tests/cluster/test_exit_check.py`.

**Notes.** As in 0.4.0, the steps after the last commit are then replayed by the next start.
