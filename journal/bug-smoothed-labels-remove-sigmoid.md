# A click output beside a `LogNormal` head was served without its sigmoid

**Found by** an independent model-run test of the models. No release had this bug.

**Symptom.** Click probabilities from -2.1 to 3.1 with status 0, for a ranking loss under `if (label == 1).any()` and an L2 penalty.

**Cause.** The [retry of the model check](bug-loss-for-positive-labels-refused.md) smoothed all labels, so `label == 1` selected
no sample, and the inference of output types saw only the penalty.

**Fix.** The retry was reverted. Its successor changes only the rejected label.

**Test.** `test_logit_beside_a_log_normal_head_is_never_raw` in `tests/export/test_regression.py`.
