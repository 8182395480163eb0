# An outlier rounded other samples' embedding gradients to zero

**Found by** an independent model-run test of the clients. 0.4.0 has it too.

**Symptom.** In `dcn_v2` with 8 counts of 100,000 among 4,096, one step changed 2,333 rows of a table, and
3,703 in plain float32. The embedding error was 0.87.

**Cause.** All rows shared one quantization step, which follows the largest gradient.

**Fix.** The attempt that measures element scales also measures each row's, in a count-min sketch of 2^18
bytes with three hashes (`models/row_scales.py`). Hosts merge it by maximum, so no plan affects it. Each vector is
rounded to the coarsest step among its rows, which keeps every row's sum exact. The exchange needed no change,
since each encoded vector has its own exponent. The error is now 3.5e-7, and the same 3,703 rows change.

**Cost.** 256 KiB per worker, and as much in each summary of a measuring attempt.

**Open.** A pooled bag has one gradient for all its rows. If it shares a row with an outlier, its other rows
get that row's coarse step: with 4 uniform IDs per bag the error is 2.0e-4, and a popular shared row
would affect more bags. Row sums use 50 bits instead of 44 to reduce that. A full fix must round per lookup in
the requester's, relay's and owner's kernels, which we did not try. A row whose three buckets all have an
outlier's row is coarse too: by calculation, one row in a million if outliers have 1,000 rows, but
[far more with long bags](bug-bucket-collisions-coarsen-embedding-gradients.md).

**Test.** `tests/reference/test_outlier_inputs.py`, against float64 PyTorch and under random plans. The shared
row is a strict xfail.
