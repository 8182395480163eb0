# A coordinator without etcd delayed the end of the job

**Found by** an independent model-run test of the core.

**Symptom.** The coordinator lost its links to etcd while it published the model. The other agents reached etcd, but elected
no successor and did not exit.

**Cause.** While it retries the write of the outcome, for up to the wait timeout, the coordinator does not rebuild its heartbeat
replies. They kept `has_lease`, with which agents do not read the store.

**Fix.** It updates `has_lease` after each failed attempt. A successor then ends the job, as after a crash at that point.

**Test.** `tests/cluster/test_outcome_failover.py`.
