# A logistic loss with a correction or margin column was served without a sigmoid

**Found by** an independent model-run test of the clients. No release had this.

**Symptom.** NCE with a log-Q correction gave scores of -0.42 to 2.74 instead of 0.40 to 0.94.

**Cause.** The column moves the step of the slope, which was taken for [log-cosh](bug-log-cosh-loss-served-with-sigmoid.md).

**Fix.** A moving step means a regression only if the slope changes its sign. If it does, and only another label moves the
step, the [two probes](bug-auxiliary-labels-change-output-type.md) conflict and the job is refused.

**Test.** `test_offset_from_a_label_keeps_a_logit` and `test_conflicting_probes_are_refused` in `tests/models/test_output_types.py`.
