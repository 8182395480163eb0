# The second run of a retry that trained nothing reported a lost commit

**Found by** an independent model-run test of the operator's tools. A regression of the fix in [the spare's restart](bug-spare-restarts-job-after-etcd-loss.md).

**Symptom.** A night was retried in a new state directory, with "Nothing was trained". The same command then exited with 1:
"has seen step 100 reported as committed, but no reachable host has the head". Agents waited for the wait timeout.

**Cause.** The retry's final status has the step of the published export. An agent without a head took every step in its
status file for a report of its own job's commit.

**Fix.** `read_status_commit` counts a step only with its `commit_time`, which comes from a head. Omitting the step from
the final status was rejected: `status` would show less, and the files of 0.4.0 have it. An agent that starts after the
job's end takes that time from the stored head, so its report still counts.

**Test.** `tests/cluster/test_recorded_status_steps.py`.
