# `/healthz` of `train` stayed 200 without a coordinator

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** All agents were suspended, and the answer was still 200 after 20 s.

**Cause.** The check was whether any status had ever been read.

**Fix.** It is the age of the status, which only a coordinator advances.

**Test.** `test_train_is_unhealthy_while_its_agents_are_suspended` in
`tests/cluster/test_train_reporting.py`.
