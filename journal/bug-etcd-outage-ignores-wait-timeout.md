# An etcd outage never reached the wait timeout

**Found by** an independent model-run test of the control plane.

**Symptom.** No step ran and no agent exited, long after `--wait-timeout`.

**Cause.** The timeout was checked only between generations, and the next generation waited for etcd
without a limit.

**Fix.** A generation ends the job with 75 when it has waited for the store for the wait timeout while no
host advanced. A coordinator that has never read the store closes its term after the progress timeout, so
that its replies no longer keep the agents from their own timeout.

**Test.** `test_etcd_outage_that_blocks_the_steps_ends_at_the_wait_timeout` in
`tests/cluster/test_blocked_progress.py`.
