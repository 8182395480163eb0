# A compiled square root had other bits than PyTorch's on one type of CPU

**Found by** CI, at its first run on an EPYC of family 26.

**Symptom.** `test_results_equal_those_of_aten[exact]` failed. There, `torch.sqrt` differs from the correctly rounded result, by one bit in the printed cases, for 20% of the
integers below 2^22. Generated code rounds correctly. No square below 4,097^2 and no floor of those roots differed.

**Cause.** `sqrt` was listed among the operators whose generated code has ATen's bits, so a bucket could be computed from it.

**Fix.** It is listed as rounded, so ATen computes it where a bucket or a comparison of the samples depends on it.

**Test.** The bucket case `(x.sqrt() * 2**24).floor()` failed on that CPU. The plain `x.sqrt()` has moved from the exact to the rounded cases.

**Cost.** Not measured. Only such buckets change their code.
