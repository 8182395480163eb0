# The absolute error of a shifted or scaled `softplus` gave a logit

**Found by** the losses written for [another fix](bug-cross-entropy-variants-served-without-sigmoid.md).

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
