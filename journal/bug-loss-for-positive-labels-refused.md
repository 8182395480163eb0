# A `LogNormal` or `Weibull` loss was refused

**Found by** an independent model-run test of the clients, as a lead that a test then reproduced. 0.4.0 has it too.

**Symptom.** Status 2, with an error about the label 0, although all labels were positive.

**Cause.** The fixed micro-batches of the model check have the labels 0 and 1.

**Fix.** After an exception with each pattern of bag lengths, the check retries with 0.25 and 0.75. Only the operations of
such a loss decide its output types, so one with an exponential function needs `model.raw_outputs`.

**Test.** `test_loss_that_rejects_the_label_zero_trains` and the next one, in `tests/export/test_regression.py`.

**Notes.** Calibration keeps the labels 0 and 1, so the planner may estimate the time of such a model. A loss that rejects
both pairs of labels is still refused. `validate_args=False` avoids that for a distribution.
