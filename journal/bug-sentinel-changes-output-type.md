# A test for a sentinel changed the output type

**Found by** an independent model-run test of the fixes for 0.4.1. No release has the bug.

**Symptom.** With `weight * where(position == -1, ...)` around a written-out cross-entropy, `predict` gave click scores from
-4.09 to 3.42. Other such losses were refused.

**Cause.** [The probe](bug-auxiliary-labels-change-output-type.md) wrote a compared value into every auxiliary label.
The weight was then negative, which reversed the slopes.

**Fix.** A value is written only into the label that is compared with it. The others keep the best ordinary candidate.
Of 144 weighted losses with the sentinels -100, -1 and 99, 11 were wrong and 24 refused; now all are right.

**Test.** `test_sentinel_of_one_label_is_not_used_as_a_weight` in `tests/models/test_output_types.py`.

**Cost.** A label is recognized by its values, so a test of a derived tensor, such as `domain + 1 == 78`, gives no
candidate, as in 0.4.0. `test_regression_in_a_branch_without_a_tensor_equality_is_no_logit` has that expected failure.
