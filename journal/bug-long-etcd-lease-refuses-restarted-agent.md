# A restarted agent was refused as a copy

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** With an election timeout of 10 s or more, an agent that restarted at another address got
status 2 for its own directory.

**Cause.** It waited three requested leases for its old record to expire, but etcd grants at least 1.5
election timeouts.

**Fix.** `renew_lease` returns the granted seconds, and the wait uses them.

**Test.** `test_restarted_agent_waits_for_a_lease_that_etcd_has_lengthened` in
`tests/metadata/test_etcd_changes.py`.
