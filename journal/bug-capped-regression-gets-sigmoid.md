# A regression capped by another label was served through a sigmoid

**Found by** an independent model-run test of the models. 0.4.0 refused the job.

**Symptom.** With `huber_loss(minimum(softplus(output), duration), seconds)`, all predictions were about 1 instead of 8 to 27.

**Cause.** In both probes, `duration` was at most 1. The slope just above the label 1 was therefore 0, like that of a saturated sigmoid.

**Fix.** If a loss without a sigmoid has that zero slope, a third probe sets the other labels to 1e6. If the loss then lowers
the output, that probe decides. A capped `softplus` is raw, and the squared error of a capped `exp` is refused.

**Test.** The two `test_*_capped_by_another_label_*` tests in `tests/export/test_regression.py`.
