# A rare dense feature was not trained beside a raw input

**Found by** an independent model-run test of the fixes for raw inputs. The
[wait between measurements](bug-normalized-regression-runs-three-passes.md) introduced it.

**Symptom.** Beside a count of up to 10^9, a feature of 0.01 to 0.05 was 0 throughout step 0. Its weight did not
change in ten steps. The dense error was 0.05, and 1.8e-6 in plain float32.

**Cause.** The error estimate ignores elements without a gradient. Step 0 counted as precise, so its coarse
exponent became the limit of the whole tensor, and the following steps were not measured.

**Fix.** Every step with raw inputs and a dense feature of 8,192 or more is measured, whatever the limits are.
The error is now 1.8e-6. The limits still select the threshold for using the measured scales.

**Cost.** A regression without biases that normalizes a count below 20,000 repeats up to 200 of 200 steps
instead of 2 or 3. `reference` took 2.4 to 2.9 times as long on a loaded machine, with the same digest.

**Open.** That cost, and the wait for inputs from 64 to 8,192: values of 1e-6 beside 8,191 give an error of 1.8e-4,
and values of 1e-4 give 3.1e-6. Measuring those steps too would extend the cost to that range. We did not try it.

**Test.** `tests/reference/test_rare_dense_feature.py`. The wait is a strict xfail there, and the cost is one in
`tests/reference/test_normalized_regression.py`.
