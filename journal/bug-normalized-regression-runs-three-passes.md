# A regression with normalized inputs ran each step three times

**Found by** an independent model-run test of the clients. It was a regression against 0.4.0.

**Symptom.** Squared error on labels of mean 60, with a count below 20,000 that the model normalizes: a
step took 0.217 s instead of 0.060 s. With `log1p` and Adagrad the digest changed too.

**Cause.** The test for raw inputs combined the largest input with the largest gradient, which the label
had made large. A needless measurement was repeated in every step. The error estimate ignores the
optimizer's state: for dying units it reached 2^-13, while the update's measured error was 2^-17.

**Fix.** A weight's gradient is compared with its bias's. That ratio is the size of the layer's inputs,
whatever the labels are. For the remaining jobs, a needless measurement records the exponents that are
precise in `TrainingProgress.exponent_limits`, so a resume decides alike. The next measurement waits for a
larger exponent or a multiple of 128 steps. Seven such regressions have the digests of 0.4.0 after 260
steps, with at most three repeated steps. The wait [lost gradients](bug-rare-dense-feature-is-not-trained.md), so it
now applies only to inputs below 8,192. The counts of repeated steps in this file predate that.

**Open.** Mean gradients from 8,192 on are measured whatever the ratio is, since a model may multiply a
layer's output by a raw input. With labels of mean 60,000, 10 of 260 steps were repeated and the digest changed.
An estimate without the worst 1/128 of each tensor still reached 2^-12.6 at a measured error of 2^-22. One
without the worst 1/8 would miss a layer with mostly raw inputs, and reached 2^-14.6 for the job above.

**Test.** `tests/reference/test_normalized_regression.py`. The open case is a strict xfail.
