# A very long mean bag missed the tolerance

**Found by** an independent model-run test of the exports.

**Symptom.** With 1,000,000 IDs in one bag of a batch of 2,048, the error was 1.7e-4, and 1.3e-6 in
plain float32.

**Cause.** The bag's gradient is divided by its length before it is rounded, and the quantization step
left 7 of the 51 usable bits as headroom.

**Fix.** If a mean bag of at least 1,024 IDs would leave an average sample under 16 bits, the step aims
at a bound of 2^50 units instead of 2^44. The error is now 3.7e-6. No bits are left beyond that: with
1,000,000 IDs in batches of 16,384 the bag's rows have 9.9e-6, and the error grows with the product. A
bound per row would gain about 5 bits on uniform IDs and none on skewed ones, so it was not built.

**Test.** `test_long_mean_bags_agree_with_pytorch` in `tests/reference/test_input_scales.py`. Its first
version failed on a ReLU that flipped in float32, so it uses a linear model.

**Cost.** A step with such a bag is redone if the previous one had none, or if its gradients have
doubled.
