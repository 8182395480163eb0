# `status` did not show that the agents had failed at their start

**Found by** an independent model-run test of the operator's tools.

**Symptom.** All agents exited with 2 for missing input. `status --state-dir` showed `waiting`, and then `stopped` without the cause.
`status --etcd` found no such job.

**Cause.** Such an error ends only the agent, and the final status omitted every outcome that does not end the job.

**Fix.** An agent that fails before it has prepared the job writes `failed` and the cause to its own state directory.

**Open.** `status --etcd` still lacks it. The error cannot be the job's outcome, because one host's missing mount would then end the
others. It needs a new record, and a rule for when that record is outdated. This was not built.

**Test.** `tests/cluster/test_startup_failure_status.py`, with an expected failure for `--etcd`.
