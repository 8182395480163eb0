# Batch normalization exported wrong statistics beside one large input

**Found by** an independent model-run test of the models.

**Symptom.** With an account age in seconds beside a rate, the rate's `running_var` stayed at 1. The AUC
was 0.646, and 0.835 in plain PyTorch. `reference` had the same digest.

**Cause.** The changes of a buffer were rounded with one quantization step per tensor, which follows its
largest element.

**Fix.** An element that would keep under 22 bits gets its own quantization step, from its stored value
or from the largest change of any micro-batch. The weights of a layer that reads such inputs directly
had the same fault: 26% error with an input of 10^9, against 1e-6 in plain float32. Such steps now
measure a scale for each element. [Arithmetic](arithmetic.md#elements-of-different-scales) has the
design and the options that lost.

**Test.** `tests/reference/test_input_scales.py`, against float64 PyTorch and under random plans.

**Cost.** A step with raw inputs runs three times. Summaries between hosts have two more words and a
variable part.
