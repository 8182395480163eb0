# Cross-entropy plus a penalty on the logit was served without a sigmoid

**Found by** an independent model-run test of the clients.

**Symptom.** With `0.1 * logit**2`, the scores were -1.18 and 1.18.

**Cause.** The penalty's growing slope was taken for that of a regression.

**Fix.** An output is a logit if its label affects its gradient only through logistic operations. With
`softplus`, a penalty cannot be told from an error in that way, and the job must state the type.

**Test.** `test_output_type_is_inferred_from_the_loss` and `test_unknown_output_type_is_refused` in
`tests/export/test_regression.py`.
