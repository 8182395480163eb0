# `stop` before a job's first agent was not stored

**Found by** an independent model-run test of the operator's tools. 0.4.0 has the bug.

**Symptom.** `stop --etcd` exited with 1 and stored nothing, although the manual says that the stop is stored even if no
agent is running. Agents that were still queued then trained.

**Cause.** An ID without records was refused, so that a mistyped one is not reported as a stopped job.

**Fix.** The request is stored in any case. The status remains 1 for such an ID, also when the command is repeated, and the
message says that the stop is stored.

**Test.** `tests/cluster/test_stop_before_first_agent.py`.

**Notes.** A first response only documented the refusal, which weakened the promise. Status 0 was rejected: after a typing
error, a script would take a running job for a stopped one. Cost: a mistyped ID leaves one key in etcd.
