# A softmax loss with a z-loss was served without a sigmoid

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
