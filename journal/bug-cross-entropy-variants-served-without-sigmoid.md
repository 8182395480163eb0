# Three forms of cross-entropy were served without a sigmoid

**Found by** an independent model-run test of the clients. No release had this.

**Symptom.** TensorFlow's formula with a logit offset, a binomial loss with `micro_batch_size = 32`, and a cross-entropy
with an epsilon plus a small error of the logit gave raw outputs.

**Cause.** Raw was the default when the test for a cross-entropy failed, and a small term could outvote a cross-entropy.
That test also summed over random labels, whose counts depended on `micro_batch_size`.

**Fix.** Evidence of a cross-entropy takes precedence, and conflicting evidence is refused. The loss is probed on 63
samples with fixed labels, unless it rejects that size. With 64, exactly half were positive, which hid a term's use of the label.

**Test.** `test_offsets_and_temperatures_never_invert_the_output_type` and the two after it, in `tests/models/test_output_types.py`.

**Notes.** The expected types are model-labelled, and the rule was developed on these losses:

| Right, refused, wrong | 0.4.0 | Before | Now |
|---|---|---|---|
| Formulas with offsets and temperatures (102) | 67, 21, 14 | 81, 3, 18 | 88, 10, 4 |
| Extreme offsets and auxiliary terms (144) | 105, 18, 21 | 99, 8, 37 | 115, 19, 10 |
| Losses of the earlier tests (123) | 106, 9, 8 | 123, 0, 0 | 123, 0, 0 |

The remaining wrong types are those of 0.4.0, for a [shifted or scaled output](bug-scaled-output-served-with-sigmoid.md). A few of them, such as the absolute error of
`softplus(x - 2.3)`, were right before this fix. A shorter rule, which refused every partial fit beside a saturating term,
refused 15 losses that 0.4.0 has right, so the code did not become smaller.

**Cost.** A Poisson loss with a negative offset is refused; 0.4.0 took it for a logit. So is an expanded cross-entropy
with the offset -20, which 0.4.0 had right.
