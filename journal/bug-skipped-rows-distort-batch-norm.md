# Skipped rows distorted batch normalization

**Found by** an independent model-run test of the exports.

**Symptom.** One skipped row in 128 raised a running variance from 1 to 79.

**Cause.** The model saw each placeholder as a sample of zeros.

**Fix.** A placeholder has the weight -0.0, and is removed from the micro-batch of a model that mixes
samples, and from every prediction of the user's code. Any other model first runs with it, and runs
again without it if a buffer changed or the result is not finite. Always removing it would shift the
dropout masks of jobs that were right.

**Test.** `tests/models/test_skipped_samples.py`.

**Cost.** Such a micro-batch can run twice.
