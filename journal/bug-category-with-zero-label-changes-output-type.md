# A regression under `(domain == 77) & (is_bot == 0)` was served through a sigmoid

**Found by** an independent model-run test of the fixes.

**Symptom.** With `if mask.any():` around the term, prices near 10 were predicted as 0.9997, with status 0.

**Cause.** `bind_auxiliary_labels` added a compared category only to the best earlier candidate, in
which all other labels were 1. The mask selected no sample, so the output seemed unused.

**Fix.** Each category is also probed with independent values of 0 and 1 in the other labels.

**Test.** `test_branch_for_a_category_and_a_zero_label_is_probed` in `tests/models/test_output_types.py`.

**Open.** In a comparison of 80 losses before and after the fix, four became right, none became wrong,
and six stayed wrong or refused. These six also divide by a third label, which the probes set to 0 as well.
They were not run as jobs, and no further fix was tried.
`test_mask_with_a_zero_label_is_probed_with_a_nonzero_divisor` is expected to fail.
