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

**Cost.** The benchmark's programs have the same bytes as before. A call of ATen is not fused, and ends a subgraph. In microseconds of thread
time per sample, in three alternating runs on a loaded Xeon, HSTU with logarithmic time buckets went from 187, 190 and 240 to 192, 210 and 258. It still skips
its padding. HSTU with shared requests, which gains only a check of its indices, went from 73, 72 and 69 to 82, 77 and 73.

**Tests.** `tests/models/compilation/test_operators.py`.
