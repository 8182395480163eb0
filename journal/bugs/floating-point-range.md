# Arithmetic assumed a range of values

**Common cause.** A formula, a histogram and a sum were accurate only for typical magnitudes.

**Current rule.** Loss sums are exact, the AUC does not depend on the scale of the scores, and Adam uses a weighted sum
for small decays. See [arithmetic.md](../design/arithmetic.md) and
[evaluation.md](../design/evaluation.md#the-bins-of-the-auc).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="adam-second-moment-cancels"></a>

## Adam lost a small squared gradient if its second decay was near zero

**Found by** an independent model-run test of the clients.

**Symptom.** Four of 123 random jobs missed a float64 trainer by more than 1e-4. All had `betas[1] = 0`.

**Cause.** `v += (g*g - v) * (1 - beta2)` cancels if `v` is far larger than `g*g`.

**Fix.** Below a decay of 0.01, the moment is a weighted sum. Other decays keep their bits.

**Test.** `tests/numerics/test_adam_moments.py`.

<a id="auc-of-small-probabilities"></a>

## The AUC of small raw outputs was too low

**Found by** an independent model-run test of the models.

**Symptom.** Probabilities near 1e-4 gave 0.688 instead of 0.701.

**Cause.** Raw outputs were binned as logits, in bins of 6e-5.

**Fix.** Raw outputs are binned by a logarithm of their distance to 0 or 1. Bins by the float's leading
bits were rejected: they are 30 times coarser than before at 0.5.

**Test.** `test_auc_of_raw_outputs_equals_its_definition_at_any_scale` in
`tests/models/test_metrics.py`.

<a id="summary-differs-from-reference"></a>

## Two values of the summary differed between `train` and `reference`

**Found by** independent model-run tests, as leads.

**Symptom.** Without evaluation data, `eval_metrics` was empty after `train`, and had a null for each metric after
`reference`. `train_loss` differed in its last bit if a step's loss exceeded 2^33.

**Cause.** `reference` reported its evaluation of no samples. Sums of losses are exact only below 2^33.

**Fix.** `reference` reports no evaluation. A larger loss is rounded to 24 bits. That hides the order of the addends unless the
sum is within a few of its last bits of a rounding boundary, in about one step in 10^8. An exact sum would need a wider
field in every step's messages, and the loss does not affect the model. Release 0.5.0 has [that field](../design/arithmetic.md).

**Test.** `test_summary_without_evaluation_data_equals_the_reference` in `tests/cluster/test_evaluation.py`, and
`test_large_loss_sums_have_the_same_bits_under_every_plan` in `tests/reference/test_input_scales.py`.
