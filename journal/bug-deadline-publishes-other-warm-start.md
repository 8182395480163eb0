# A hardly trained model replaced one that it did not begin as

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 0.04% of the steps from an untrained base were published.

**Cause.** Only settings and code were compared, never the weights. With evaluation data, the gate compared
the job with that base.

**Fix.** Both exemptions require that the first ancestor is the published model.

**Test.** `test_short_job_replaces_only_the_model_that_it_began_as` in `tests/export/test_model_order.py`.
