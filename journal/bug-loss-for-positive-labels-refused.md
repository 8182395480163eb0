# A `LogNormal` or `Weibull` loss was refused

**Found by** an independent model-run test of the clients, as a lead that a test then reproduced. 0.4.0 has it too.

**Symptom.** Status 2, with an error about the label 0, although all labels are positive.

**Cause.** The fixed micro-batches of the model check have the labels 0 and 1.

**Failed attempt.** The check retried with the labels 0.25 and 0.75. That
[gave other outputs the wrong type](bug-smoothed-labels-remove-sigmoid.md), which is worse than a refusal, so it was reverted.

**Fix.** After a support error of `torch.distributions`, the check replaces 0 by 0.01 in one label, then in two, until the loss accepts them.
All other labels keep 0 and 1. The output types are inferred as if the loss clamped that label, except that it cannot become a logit.
A job that passed the check before never reaches the retry.

**Test.** `test_loss_that_rejects_the_label_zero_trains` and the tests after it, in `tests/export/test_regression.py`.

**Open.** A support that excludes 0.01 (a strict expected failure), an exception of the loss's own, and more than two such labels.
`probe_loss` still passes the label 0, so the export has no loss values, and the gate identifies such a loss only by its code.
