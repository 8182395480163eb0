# Outliers with long bags coarsen the gradients of unrelated bags (open)

**Found by** an independent model-run test of the [fix for outliers](bug-outlier-erases-embedding-gradients.md).

**Symptom.** One step of `dcn_v2` with 300 IDs per sample and 128 counts of 100,000 among 4,096 has an embedding
error of 0.071, although every ID occurs once. With 3 IDs per sample it is 3.6e-7.

**Cause.** `RowScales` has 2^18 buckets, and each outlier raises 900. A row whose three buckets are raised gets
the outlier's quantization step, and its bag takes the coarsest of 300 rows.

**Fix.** None was tried, for lack of time. The bucket count would have to follow the lookups per step, and the
buckets are part of every measuring attempt's summary.

**Test.** `test_outliers_keep_the_gradients_of_disjoint_bags` in `tests/reference/test_outlier_inputs.py` is a
strict xfail for 300 IDs.
