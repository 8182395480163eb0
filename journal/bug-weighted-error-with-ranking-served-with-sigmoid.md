# An error with a small weight plus a ranking loss was served with a sigmoid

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

These rules were later replaced by [one per term of the loss](bug-softmax-with-z-loss-served-without-sigmoid.md).
