# Two values of the summary differed between `train` and `reference`

**Found by** independent model-run tests, as leads.

**Symptom.** Without evaluation data, `eval_metrics` was empty after `train`, and had a null for each metric after
`reference`. `train_loss` differed in its last bit if a step's loss exceeded 2^33.

**Cause.** `reference` reported its evaluation of no samples. Sums of losses are exact only below 2^33.

**Fix.** `reference` reports no evaluation. A larger loss is rounded to 24 bits. That hides the order of the addends unless the
sum is within a few of its last bits of a rounding boundary, in about one step in 10^8. An exact sum would need a wider
field in every step's messages, and the loss does not affect the model. Release 0.5.0 has [that field](arithmetic.md).

**Test.** `test_summary_without_evaluation_data_equals_the_reference` in `tests/cluster/test_evaluation.py`, and
`test_large_loss_sums_have_the_same_bits_under_every_plan` in `tests/reference/test_input_scales.py`.
