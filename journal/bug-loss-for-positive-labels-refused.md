# A `LogNormal` or `Weibull` loss is refused (open)

**Found by** an independent model-run test of the clients, as a lead that a test then reproduced. 0.4.0 has it too.

**Symptom.** Status 2, with an error about the label 0, although all labels are positive.

**Cause.** The fixed micro-batches of the model check have the labels 0 and 1.

**Failed attempt.** The check retried with the labels 0.25 and 0.75. That
[gave other outputs the wrong type](bug-smoothed-labels-remove-sigmoid.md), which is worse than a refusal, so it was reverted.
Smoothing only the rejected label was not tried.

**Test.** `test_loss_that_rejects_the_label_zero_trains` in `tests/export/test_regression.py` is expected to fail.
