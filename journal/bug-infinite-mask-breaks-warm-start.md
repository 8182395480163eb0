# A warm start loaded infinity into a finite buffer

**Found by** an independent model-run test of nightly sequences.

**Symptom.** After a mask changed from `-inf` to `-1e9`, `validate` passed, and step 0 failed with advice to lower the learning rates.

**Cause.** The export's value was loaded into a buffer whose changes are exchanged, and `inf - inf` is NaN.

**Fix.** The dense table cannot hold that buffer, so the warm start is refused before training, with two remedies.

**Test.** `test_warm_start_refuses_infinity_in_a_buffer_that_is_now_finite` in `tests/export/test_torchrec.py`.
