# `status` reported a head that only etcd had

Found by an independent model-run test of the control plane.

**Symptom.** The coordinator died after the compare-and-swap. `status` showed that step, etcd was emptied, and the
job resumed at an earlier one.

**Cause.** Four places took a stored head for a reported one: a new coordinator, `status` without a coordinator,
`stop`, and a restarted agent with a head on its own disk.

**Fix.** The coordinator writes `reported_head` to the metadata store after the hosts and the URL have the head, and
before any agent logs it. The first three read only that record. A restarted agent shows the last step that it logged.

**Rejected.** Letting a new coordinator store the head on the agents first does nothing for `status` without a
coordinator.

**Cost.** One more read and one more transaction of the metadata store per commit, and two reads per generation.

**Test.** `test_status_omits_a_head_that_only_etcd_has`.
