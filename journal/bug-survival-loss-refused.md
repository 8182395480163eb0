# Losses for positive labels were refused, or served with a sigmoid

**Found by** an independent model-run test of the clients, and a comparison with 0.4.0 during the fix. No release had this.

**Symptom.** `-Exponential(x.exp()).log_prob(y)` and `x.exp() / y - x` were refused. `(x - y.logit()) ** 2` plus BPR gave a logit.

**Cause.** `y * x.exp()` counted as a penalty, and `x.exp().log()` did not count as linear. An infinite slope at the label 0
passed the tests for a bounded slope and for a ranking term.

**Fix.** A fit with a constant slope is raw if the whole loss has a growing slope. Both tests require finite slopes.

**Test.** `test_losses_of_positive_labels_are_raw` in `tests/models/test_output_types.py`.
