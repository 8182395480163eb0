# `stop` trusted the outcome in a restored etcd backup

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The backup was taken while the job was interrupted, and the running agent could not reach the restored etcd. `stop` exited
with 0 and "Step 100 is committed", while the job trained past step 8884.

**Cause.** With an outcome and no registered member, `stop_job` probed no port.

**Fix.** After an earlier outcome, `stop` waits and exits with 75 if all recorded members of that generation have an open port, also if a spare
has confirmed the stop. An address that any job has registered in this etcd rules that out, since successive jobs use the same ports.

**Tests.** The three with the fixture `member_port` in `tests/cluster/test_stop_with_stale_records.py`.

**Limits.** The backup does not have the addresses of other members than its own. If a job that `stop` cannot see in etcd uses all those
ports, `stop` of the ended job exits with 75 at its timeout.
