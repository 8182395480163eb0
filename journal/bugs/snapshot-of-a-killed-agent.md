# A killed agent pinned its table snapshot

**Found by** an independent model-run test of 0.5.0.

**Symptom.** After a SIGKILL before the first commit, the next launch with that job ID trained the old snapshot, and missed newer rows.

**Cause.** Only an exiting agent withdrew its proposal.

**Fix.** A proposal names its agent's process and address. It counts while that process answers, or is unreachable but has its lease. A lease
alone would drop the proposals of running agents after an outage of etcd.

**Cost.** One call at the start of an agent. One that is cut off from both etcd and the new agents while the table changes, before the first
commit, may be refused and must be restarted.

**Test.** `test_agents_that_are_killed_before_the_first_commit_pin_nothing` in `tests/cluster/test_warehouse_input.py`.
