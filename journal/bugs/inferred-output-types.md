# Output types were inferred from the loss

**Common cause.** Whether an output needs a sigmoid was inferred from the gradients of `model.loss`. No such rule can be
complete, since one loss can belong to a regression or a classifier.

**Current rule.** A job with `model.loss` must declare `model.raw_outputs`. See
[serving-safety.md](../design/serving-safety.md#regression-outputs).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="auxiliary-labels-change-output-type"></a>

## A propensity or a category among the labels changed the type of an output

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

<a id="capped-regression-gets-sigmoid"></a>

## A regression capped by another label was served through a sigmoid

**Found by** an independent model-run test of the models. 0.4.0 refused the job.

**Symptom.** With `huber_loss(minimum(softplus(output), duration), seconds)`, all predictions were about 1 instead of 8 to 27.

**Cause.** In both probes, `duration` was at most 1. The slope just above the label 1 was therefore 0, like that of a saturated sigmoid.

**Fix.** If a loss without a sigmoid has that zero slope, a third probe sets the other labels to 1e6. If the loss then lowers
the output, that probe decides. A capped `softplus` is raw, and the squared error of a capped `exp` is refused.

**Test.** The two `test_*_capped_by_another_label_*` tests in `tests/export/test_regression.py`.

<a id="category-with-zero-label-changes-output-type"></a>

## A regression under `(domain == 77) & (is_bot == 0)` was served through a sigmoid

**Found by** an independent model-run test of the fixes.

**Symptom.** With `if mask.any():` around the term, prices near 10 were predicted as 0.9997, with status 0.

**Cause.** `bind_auxiliary_labels` added a compared category only to the best earlier candidate, in
which all other labels were 1. The mask selected no sample, so the output seemed unused.

**Fix.** Each category is also probed with independent values of 0 and 1 in the other labels.

**Test.** `test_branch_for_a_category_and_a_zero_label_is_probed` in `tests/models/test_output_types.py`.

**Open.** In a comparison of 80 losses before and after the fix, four became right, none became wrong,
and six stayed wrong or refused. These six also divide by a third label, which the probes set to 0 as well.
They were not run as jobs, and no further fix was tried.
`test_mask_with_a_zero_label_is_probed_with_a_nonzero_divisor` is expected to fail.

<a id="cross-entropy-variants-served-without-sigmoid"></a>

## Three forms of cross-entropy were served without a sigmoid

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

The remaining wrong types are those of 0.4.0, for a [shifted or scaled output](#scaled-output-served-with-sigmoid). A few of them, such as the absolute error of
`softplus(x - 2.3)`, were right before this fix. A shorter rule, which refused every partial fit beside a saturating term,
refused 15 losses that 0.4.0 has right, so the code did not become smaller.

**Cost.** A Poisson loss with a negative offset is refused; 0.4.0 took it for a logit. So is an expanded cross-entropy
with the offset -20, which 0.4.0 had right.

<a id="error-with-ranking-and-penalty-refused"></a>

## An error plus a ranking loss was refused with a penalty or a transformed label

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** Status 2 for a job that 0.4.0 served rightly.

**Cause.** The test for an error required a gradient of exactly 0 at the label.

**Fix.** That of [the weighted error](#weighted-error-with-ranking-served-with-sigmoid). The test
remains only where the loss may be a cross-entropy plus a penalty.

**Test.** `tests/models/test_output_types.py`.

<a id="log-cosh-loss-served-with-sigmoid"></a>

## Log-cosh with `logsigmoid` was served with a sigmoid

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** Durations were served as 1.0. 0.4.0 refused the job.

**Cause.** The label reached the gradient only through a logistic operation, which was taken for a
cross-entropy.

**Fix.** Far from the labels, the slope of both losses has two asymptotes. The label changes their ratio in a
cross-entropy, and only moves the step between them in a smooth absolute error, which is raw.

**Test.** `tests/models/test_output_types.py`.

**Notes.** Looking for the label in the argument of the sigmoid was rejected: a class-dependent margin has it
too.

<a id="logit-penalty-served-without-sigmoid"></a>

## Cross-entropy plus a penalty on the logit was served without a sigmoid

**Found by** an independent model-run test of the clients.

**Symptom.** With `0.1 * logit**2`, the scores were -1.18 and 1.18.

**Cause.** The penalty's growing slope was taken for that of a regression.

**Fix.** An output is a logit if its label affects its gradient only through logistic operations. With
`softplus`, a penalty cannot be told from an error in that way, and the job must state the type.

**Test.** `test_output_type_is_inferred_from_the_loss` and `test_unknown_output_type_is_refused` in
`tests/export/test_regression.py`.

<a id="model-edit-hides-output-type-change"></a>

## An edit of the model class disabled the check of output types

**Found by** an independent model-run test of nightly sequences.

**Symptom.** A night changed a dropout rate and lacked `model.raw_outputs`. It published probabilities instead of raw scores.

**Cause.** `has_same_loss_code` compares whole modules, and the model shared one with the loss.

**Fix.** If the export has `model.raw_outputs`, equal values of `LossProbe` identify the same loss too. Without that
setting, another inferred type shows a change of the loss that the probe has missed.

**Test.** `test_edit_outside_the_loss_does_not_change_the_type` in `tests/export/test_warm_start_output_types.py`.

**Notes.** An export of 0.4.0 has no such values, nor has a loss that rejects the probe. An equal `model.loss` setting then
identifies the loss.

**Cost.** Without those values, a night that rewrites the loss under its old name and drops the setting on purpose cannot be
distinguished from the mistake. It is refused until it states the new types, which one night suffices for.

<a id="probability-with-ranking-served-with-sigmoid"></a>

## A probability with a ranking term got a second sigmoid

**Found by** an independent model-run review of the fixes.

**Symptom.** Rates of 0.02 to 0.9 were served as 0.506 to 0.709. A hinge loss plus a ranking term was a logit too.

**Cause.** The clamped cross-entropy has no slope outside [0, 1], so the ranking term alone decided.

**Fix.** That of [the z-loss](#softmax-with-z-loss-served-without-sigmoid): a ranking term does not count
beside a term that fits the label.

**Test.** `test_penalties_and_ranking_terms_keep_the_output_type` in `tests/models/test_output_types.py`.

<a id="resume-changes-output-type"></a>

## A resume silently changed the type of an output

**Found by** an independent model-run test of the clients.

**Symptom.** A job of 0.4.0 resumed with status 0, and published its logit as a raw value.

**Cause.** Each run infers the types again, and nothing compared them with those of the commit.

**Fix.** Without `model.raw_outputs`, other types are refused with status 2. The message gives both settings.

**Test.** `test_resume_with_other_inferred_output_types_is_refused` in `tests/cluster/test_rerun_publication.py`.

**Cost.** A job whose type 0.4.0 inferred wrongly needs the setting to resume. So does [a warm start](#warm-start-changes-output-type).

<a id="sampling-correction-served-without-sigmoid"></a>

## A logistic loss with a correction or margin column was served without a sigmoid

**Found by** an independent model-run test of the clients. No release had this.

**Symptom.** NCE with a log-Q correction gave scores of -0.42 to 2.74 instead of 0.40 to 0.94.

**Cause.** The column moves the step of the slope, which was taken for [log-cosh](#log-cosh-loss-served-with-sigmoid).

**Fix.** A moving step means a regression only if the slope changes its sign. If it does, and only another label moves the
step, the [two probes](#auxiliary-labels-change-output-type) conflict and the job is refused.

**Test.** `test_offset_from_a_label_keeps_a_logit` and `test_conflicting_probes_are_refused` in `tests/models/test_output_types.py`.

<a id="scaled-output-served-with-sigmoid"></a>

## The absolute error of a shifted or scaled `softplus` gave a logit

**Found by** the losses written for [another fix](#cross-entropy-variants-served-without-sigmoid).

**Symptom.** With `(softplus(output / 4) - label).abs()`, a regression was served through a sigmoid.

**Cause.** Near [0, 1] it has the slopes of a cross-entropy, and the test for a moving minimum assumed the scale 1.

**Fix.** `is_absolute_error` looks at outputs of 1e4 and above, where offsets and scales hardly matter. It decides only if each term
passes it or is a penalty.

**Test.** `test_absolute_error_of_a_shifted_or_scaled_softplus_is_raw` in `tests/models/test_output_types.py`.

**Notes.** Of 350 model-labelled losses, many of them contrived, 235 were right, 44 refused and 71 wrong. Now 259 are right and 47 wrong,
and none is worse. A first version without the bound on the slope and the exclusion of sigmoids made six right logits raw, such as
the top k of a softmax loss with a penalty.

**Open**, as strict expected failures.

- The Poisson loss of `softplus(x / 4)` and the error of `softplus(x - 2.3)` against `log1p(label)`. The first version missed them too.
- `(x / 4 - y) ** 2` plus a small cross-entropy. With binary labels, that is a classifier with an auxiliary error, so only the data could decide.
- An expanded cross-entropy with the offset -20 is refused. This change does not address it.

<a id="sentinel-changes-output-type"></a>

## A test for a sentinel changed the output type

**Found by** an independent model-run test of the fixes for 0.4.1. No release has the bug.

**Symptom.** With `weight * where(position == -1, ...)` around a written-out cross-entropy, `predict` gave click scores from
-4.09 to 3.42. Other such losses were refused.

**Cause.** [The probe](#auxiliary-labels-change-output-type) wrote a compared value into every auxiliary label.
The weight was then negative, which reversed the slopes.

**Fix.** A value is written only into the label that is compared with it. The others keep the best ordinary candidate.
Of 144 weighted losses with the sentinels -100, -1 and 99, 11 were wrong and 24 refused; now all are right.

**Test.** `test_sentinel_of_one_label_is_not_used_as_a_weight` in `tests/models/test_output_types.py`.

**Cost.** A label is recognized by its values, so a test of a derived tensor, such as `domain + 1 == 78`, gives no
candidate, as in 0.4.0. `test_regression_in_a_branch_without_a_tensor_equality_is_no_logit` has that expected failure.

<a id="smoothed-labels-remove-sigmoid"></a>

## A click output beside a `LogNormal` head was served without its sigmoid

**Found by** an independent model-run test of the models. No release had this bug.

**Symptom.** Click probabilities from -2.1 to 3.1 with status 0, for a ranking loss under `if (label == 1).any()` and an L2 penalty.

**Cause.** The [retry of the model check](synthetic-probe-inputs.md#loss-for-positive-labels-refused) smoothed all labels, so `label == 1` selected
no sample, and the inference of output types saw only the penalty.

**Fix.** The retry was reverted. Its successor changes only the rejected label.

**Test.** `test_logit_beside_a_log_normal_head_is_never_raw` in `tests/export/test_regression.py`.

<a id="soft-margin-loss-served-without-sigmoid"></a>

## `soft_margin_loss` was served without a sigmoid

**Found by** an independent model-run test of the clients.

**Symptom.** `predict` returned -14.2 and 12.9.

**Cause.** Its autograd node was not known as logistic.

**Fix.** It is, and a power with a constant base counts as exponential.

**Test.** `test_output_type_is_inferred_from_the_loss` in `tests/export/test_regression.py`.

<a id="softmax-with-z-loss-served-without-sigmoid"></a>

## A softmax loss with a z-loss was served without a sigmoid

**Found by** an independent model-run review of the fixes.

**Symptom.** With `1e-4 * logsumexp**2`, the same weights gave -9.85 and -0.81 instead of the probabilities of 0.4.0.

**Cause.** The rules read the slopes of the whole loss, so each depended on the weights of penalties and ranking
terms. Here a rounding threshold hid the penalty for one label scale, and it seemed to depend on the label.

**Fix.** The autograd graph is split into the terms of the sum, and each is measured by itself. Penalties are
dropped, and so are ranking terms if another term fits the label. The rule of 0.4.0 decides on the rest, after
two tests for a minimum that moves with the label. That also ends the wrong type of
`(sigmoid(x) - y).abs() + 0.5 * x.abs()`.

**Test.** `tests/models/test_output_types.py`: 66 losses with up to 14 added terms each, and the earlier table.

**Notes.** All expected types are model-labelled. The rule was developed on about 5,650 sums of a loss and added
terms, and then corrected on 960 others, so neither row is an independent test:

| Right, refused, wrong | 0.4.0 | Before | Now |
|---|---|---|---|
| First set | 3,958, 835, 888 | 4,862, 377, 442 | 5,493, 116, 28 |
| Second set | 707, 142, 111 | 786, 114, 60 | 871, 78, 11 |

The first two columns of the first set include 44 sums that no job can train. Its last column was measured before
two small corrections. There, each right type of 0.4.0 is kept. In the second set, 15 are refused: 0.4.0 refuses
most of those losses alone, and took them for raw because of the added term. Two become logits: a ranking loss
plus an error against a small constant target, which counts as a penalty.

The other wrong types are those of 0.4.0, mostly for sums without a clear type: a ranking loss plus an error
against another label, a pairwise hinge plus a logistic ranking loss, and a hinge loss or a probability with a
one-sided `softplus` penalty. One is a LINEX loss plus a softmax loss that is written as two terms.

The check takes 61 ms per output instead of 42, with micro-batches of 64. Dropping every term that ignores the
label does not work: `softplus(x)` and `exp(x)` are what tells a cross-entropy from a Poisson loss.

<a id="survival-loss-refused"></a>

## Losses for positive labels were refused, or served with a sigmoid

**Found by** an independent model-run test of the clients, and a comparison with 0.4.0 during the fix. No release had this.

**Symptom.** `-Exponential(x.exp()).log_prob(y)` and `x.exp() / y - x` were refused. `(x - y.logit()) ** 2` plus BPR gave a logit.

**Cause.** `y * x.exp()` counted as a penalty, and `x.exp().log()` did not count as linear. An infinite slope at the label 0
passed the tests for a bounded slope and for a ranking term.

**Fix.** A fit with a constant slope is raw if the whole loss has a growing slope. Both tests require finite slopes.

**Test.** `test_losses_of_positive_labels_are_raw` in `tests/models/test_output_types.py`.

<a id="warm-start-changes-output-type"></a>

## A warm start silently changed the type of an output

**Found by** trying [the bug of resumes](#resume-changes-output-type) with warm starts, on the command line.

**Symptom.** Each of these nights was published with status 0:

- An unchanged job with `soft_margin_loss` served probabilities where its export of 0.4.0 served raw values.
- A job with a hinge loss that had lost `model.raw_outputs = []` served margins instead of probabilities.
- With two labels and a wrong `model.raw_outputs`, a regression was served through a sigmoid.

**Cause.** Nothing compared the types. The gate judges a label with another type by its AUC, which a sigmoid does not change,
and skipped a label without an AUC if another label had a metric.

**Fix.** The first two are refused before training, with status 2 and both settings. The gate withholds the third, as it
did with one label.

**Test.** `tests/export/test_warm_start_output_types.py`.

**Notes.** For labels in [0, 1], `model.raw_outputs` or an edit of the loss's modules may still change the type: that is how a
wrong one is corrected.

**Cost.** A job whose type 0.4.0 inferred differently needs the setting for one night.

<a id="weighted-error-with-ranking-served-with-sigmoid"></a>

## An error with a small weight plus a ranking loss was served with a sigmoid

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** Durations of 10 to 40 seconds were served as 1.0.

**Cause.** The slopes at the labels 0 and 1 decided, and there the ranking term outweighed the error.

**Fix.** The slope is also measured with one value for the outputs of all samples, where a ranking term
cancels, whatever its weight. If the exponential functions cancel and the rest has a minimum that the label
sets, the output is raw. The same measurement shows that cross-entropy plus a pairwise margin has a logit.

**Test.** `tests/models/test_output_types.py`.

**Notes.** On that test's 375 losses, with micro-batches of 64, 0.4.0 has 237 right, 62 wrong and 76 refused,
and the code before this fix 204, 60 and 111. Now all have the expected result, which for 6 is a refusal. The
expected types are model-labelled, and the rules were developed on the same table. Of 69 losses written
afterwards, 61 were right at once and 3 more after two further rules. Four are refused, as in 0.4.0, and one
is wrongly raw: an absolute error of a sigmoid plus an L1 penalty so large that the output stays 0. The check
takes about 18 ms per output instead of 3. ListNet alone stays refused, since no level of its outputs is
right.

These rules were later replaced by [one per term of the loss](#softmax-with-z-loss-served-without-sigmoid).
