# The loss without penalties withheld a better model

**Found by** an independent model-run test of the fixes for 0.4.1. No release has the bug.

**Symptom.** A new table raised the AUC from 0.779 to 0.803, but the run exited with 3: the loss without penalties had risen.
The loss had the term `(norms - 1).square().sum(1)`, or was `weight * loss + log_variance`.

**Cause.** [The gate](bug-lower-penalty-hides-worse-predictions.md) assumed that setting the penalties to 0 leaves the same
function for both models. The first loss kept a constant that grows with the feature count, and the second its learned weight.

**Fix.** The gate checks that assumption. All additional outputs are set to 0 together, so none remains in the compared loss,
and both models must then have the same mean loss for fixed labels and outputs. Otherwise only the other rules apply.

**Test.** `test_model_is_published_if_zeroed_outputs_give_another_loss_function` in `tests/export/test_gate_inputs.py`.

**Rejected.** Requiring a worse metric of a label too: the metrics of a masked task vary in valid nights.

**Cost.** A penalty beside a position bias or a variance is not separated, as in 0.4.0. The README lists this.
