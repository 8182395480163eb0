# A retry with other columns trained twice

**Found by** a model-run review of the records of 0.5.0.

**Symptom.** After a compaction, an unnamed retry that added or removed a feature trained the same rows again, and was published.

**Cause.** A sample's hash covers the columns that its job reads, so the two sketches had nothing in common.

**Fix.** Before training, one host sketches the input with the columns of the warm start's job, and a repetition is refused.
[The design](../design/publication.md#rewritten-files) has the limits.

**Cost.** On a night that changes its columns, unless it and its warm start have names, the start decodes up to 2^30 cells on four threads.

**Test.** `test_retry_on_rewritten_files_with_other_columns_is_refused` in `tests/export/test_repeated_samples.py`.
