# Generated code selected other buckets, and omitted range checks

**Found by** an independent model-run test of release 0.5.0.

**Symptoms.** The program computed `0.5 // 0.1` as 5 and scoring as 4, so a segment with a click rate of 0.9 was scored 0.45. Labels of -1
passed `binary_cross_entropy`, and negative indices of `index_select` wrapped around. `x * 0` hid a NaN.

**Cause.** Every decomposition of Inductor was used. They are meant to be close to ATen for valid input, not equal to it.

**Fix.** Inductor sees only the operators of `operator_lists.py`. The program calls ATen for all others, and for every rounded
operator between the samples and a bucket or a comparison. A negative index makes the micro-batch run the code.

The comparison of the listed operators with ATen found two more: `x.index_put(indices, x, accumulate=True)` read values that it
had already changed, and `x ** -0.5` differed at negative infinity.

The first version refused `out=` for an operator that the program calls, which a second model-run test found. A pointwise one is now
called without it, and its result is copied. Others remain refused, since `out` selects the precision of a reduction.

**Cost.** The benchmark's programs have the same bytes as before. A call of ATen is not fused, and ends a subgraph. Two processes, of 0.5.0 and of
this code, alternately ran the step of `benchmarks.micro.ranker_passes` on one core of a busy Xeon, 60 times each (DCN: 20). These are the median ratios of their thread
times, for three pairs of processes:

| DCN | Attention | DIN | HSTU | HSTU with shared requests | HSTU with logarithmic time buckets |
|---|---|---|---|---|---|
| 0.98, 1.00, 1.00 | 1.01, 1.00, 1.00 | 0.95, 0.99, 1.01 | 1.03, 0.98, 1.01 | 1.01, 1.00, 1.03 | 1.03, 1.04, 1.05 |

The last one is not a benchmark model. It calls ATen for the logarithm and the conversion to integers of 64 x 64 values per sample. Generating the conversion,
with a guard for the overflow, gave ATen's results but no gain (1.05, 0.96, 1.05): Inductor then repeats it in the backward pass.

**Tests.** `tests/models/compilation/test_operators.py`.
