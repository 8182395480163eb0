# A replaced coordinator stored a later step than `stop` had printed

**Found by** an independent model-run test of the core, by reading the code. A test with real agents and etcd confirmed it.

**Symptom.** The coordinator froze during a commit, and its successor confirmed `stop`. The frozen machine continued and stored its
head, so `status` showed a later step than `stop`.

**Cause.** The writes of a head compare the generation, and a successor that only ends the job did not change it.

**Fix.** The transaction that stores the outcome of an unfinished job also increments the generation's term. `stop` reads the
step after that outcome. As after any fault, a resume may continue from a head that was stored earlier but never reported.

**Test.** `test_replaced_coordinator_reports_no_commit_after_a_stop` in `tests/cluster/test_stop_after_failover.py`.
