# `/metrics`, `/healthz` and `status --etcd` did not show an outage at the launch

**Found by** an independent model-run test of the operator's tools.

**Symptom.** While `train` or an agent waited for storage at its launch, `--metrics-address` refused connections.
`status --etcd` said that etcd has no such job, or showed the previous run.

**Cause.** The server and the agent's records are created after the widths of dense vectors have been read from the input.

**Fix.** A server for the phase `waiting` has the address until then. From its first failure on, an agent stores the cause
under `startup-waits/`, with a lease. Only `status` reads these records, so elections and `stop` are unchanged.

**Test.** `test_metrics_and_etcd_answer_during_an_outage_at_the_launch` and the two tests after it, in
`tests/cluster/test_startup_status.py`.

**Cost.** A new kind of record in etcd. After the wait, the address is closed while the agent imports its libraries, as in
any start.

**Notes.** An agent now [joins the job before it reads the input](bug-input-outage-at-launch-blocks-hand-over.md), so it needs
that server and record only while it cannot read its job file.
