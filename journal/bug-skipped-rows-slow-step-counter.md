# A micro-batch of skipped rows slowed the buffers

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** A step counter was 75 after 100 steps. No release had this bug.

**Cause.** Since [skipped rows are removed](bug-skipped-rows-distort-batch-norm.md), such a micro-batch
changes no buffer, but the mean still divided by all micro-batches.

**Fix.** Each host counts them in its step summary, and the mean omits them. A step without any valid row
changes no buffer.

**Test.** `test_micro_batch_without_valid_rows_does_not_slow_a_step_counter` in
`tests/models/test_skipped_samples.py`.

**Cost.** The step summary has 8 more bytes.
