# `soft_margin_loss` was served without a sigmoid

**Found by** an independent model-run test of the clients.

**Symptom.** `predict` returned -14.2 and 12.9.

**Cause.** Its autograd node was not known as logistic.

**Fix.** It is, and a power with a constant base counts as exponential.

**Test.** `test_output_type_is_inferred_from_the_loss` in `tests/export/test_regression.py`.
