# Some regressions that 0.4.0 trained precisely get another digest (open)

**Found by** an independent model-run test of the fixes for raw inputs. It is a regression against 0.4.0, from
[measuring inputs from 64 on](bug-small-raw-input-loses-dense-gradients.md).

**Symptom.** `dcn_v2` with squared error on labels of mean 1,000, a dense percentage and `adagrad` has another
digest after one step, although the dense updates differ by only 4.5e-6. Such jobs can also repeat most steps.

**Cause.** `estimate_squared_errors` overstates the error of step 0, so the step uses element scales.

**Attempt.** We looked for a better threshold by running step 0 of 159 jobs with and without scales. The estimate
exceeded 1e-5 in 49. In 9 of them the updates differed by less than 1e-5: all are regressions, 8 with sample
weights and one with labels of mean 1,000. Their estimates reach 3e-4, while jobs that miss the tolerance have
estimates from 1.1e-5 on, so no threshold separates them. A fix must compare the actual sums, which we did not try.

**Why the change stays.** The old bug was worse: the other 40 jobs differed by 1.2e-5 to 0.62, six by over 0.01.
The job above is itself marginal: on 7 of 9 data seeds, a version with one table differed by 1.1e-5 to 4.8e-4.

**Test.** `test_precise_regression_on_a_percentage_keeps_the_shared_exponents` in
`tests/reference/test_normalized_regression.py` is a strict xfail.
