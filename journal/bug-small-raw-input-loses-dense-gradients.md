# A dense feature below 8,192 rounded dense gradients away

**Found by** an independent model-run test of the clients. 0.4.0 has it too.

**Symptom.** After one step of `dcn_v2` with 8 counts of 8,191 among 4,096, the dense error was 0.35, and
1.6e-6 in plain float32. `deepfm` with a calendar year had 5.4e-5 against 1.4e-6.

**Cause.** Element scales required an input of 8,192, but cross layers raise it to the fourth power. The
limit of the estimated error with Adam, 2^-14, was also above the tolerance.

**Fix.** Inputs from 64 on count, which is affordable since [needless measurements are rare](bug-normalized-regression-runs-three-passes.md).
The limit is 1e-5 in step 0 and for as long as the scales stay in use. Both jobs now have the error of plain float32.

**Cost.** The job with years repeats 40 of its first 260 steps.

**Open.**

- Other steps keep a limit of 6e-5, or 1.6e-4 for exponents that were found precise. With 1e-5 throughout,
  `mlp` with inputs up to 500 repeated 122 of 260 steps and lost its digest, at measured errors of at most 7e-6.
- Inputs below 64 are never measured: 24 cross layers on outliers of 63 have an error of 0.04. Without that
  condition, the overestimate for large labels would also reach regressions on standardized inputs. We did not try it.

**Test.** `tests/reference/test_outlier_inputs.py`, against float64 PyTorch. The 24 layers are a strict xfail.
