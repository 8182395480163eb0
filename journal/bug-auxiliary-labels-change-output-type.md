# A propensity or a category among the labels changed the type of an output

**Found by** an independent model-run test of the clients. 0.4.0 has it too.

**Symptom.** `(softplus(x) - y * x) / propensity` was served without a sigmoid, and a regression behind
`if (domain == 2).any()` with one.

**Cause.** The probe gave all labels multiples of 0 and 1. The slopes were then infinite, or the branch never ran.

**Fix.** A second probe fixes the other labels at the candidate values that give the most terms a finite, nonzero gradient.
It decides if it shows more terms. It overrules the first probe in favor of a logit only with conclusive evidence, and any
other conflict is refused.

**Test.** `test_propensities_and_category_masks_keep_the_output_type` in `tests/models/test_output_types.py`.

**Notes.** The rule was developed on these losses, whose expected types are model-labelled:

| Right, refused, wrong | 0.4.0 | Before | Now |
|---|---|---|---|
| Losses with weights, masks and offsets (1,093) | 664, 163, 266 | 737, 152, 204 | 1,003, 78, 12 |

All 12 were wrong before. 0.4.0 has one of them right, a cross-entropy with the offset -20 plus BPR.

**Cost.** With three labels, the check takes 125 ms per output instead of 50. Ten of these losses had the right type and are
now refused, five of them also in 0.4.0. Most are regressions against the label of another output.

**Large categories.** No fixed list has every value, so one call of the loss records the operands of its equality tests, which
become further candidates. They come last, and are chosen only if they activate more terms. Of 189 masked losses, 124 were right,
18 refused and 47 wrong; now all are right.

**Open.** A range of categories above 16, a test in plain Python, and a test inside another such branch are still missed: the check
sees no data. Refusing each unused output would refuse every weight column.
`test_regression_in_a_branch_without_a_tensor_equality_is_no_logit` is expected to fail.
