# `stop` reported a stopped job while it trained

**Found by** an independent model-run test of faults under load.

**Symptom.** While the hosts were cut off from etcd, `stop` printed "The job has stopped" with a step.
The job trained on, and ended at a later one.

**Cause.** An empty list of members was taken for an ended job, but steps need no lease.

**Fix.** Without members and without an outcome, `stop` connects to one member of the latest generation,
whose address the generation's record now has. A refusal proves that no step runs. If the port is open,
`stop` waits for the outcome. If the machine does not answer for 30 s, it exits with 75 and says that the
stored request is unconfirmed.

**Test.** `test_stop_does_not_take_expired_leases_for_the_end_of_the_job` in
`tests/cluster/test_run_outcomes.py`.

**Notes.** Fencing the generation from `stop` would have made the reported step final, but discards the
finished steps. Cost: `stop` of a job whose machines vanished without a signal takes 30 s and exits with
75. A firewall that rejects the connection looks like an exited agent.
