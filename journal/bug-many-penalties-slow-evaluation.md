# Evaluation time was quadratic in the number of additional outputs

**Found by** an independent model-run test of the fixes for 0.4.1. No release has the bug.

**Symptom.** With one penalty for each of 200 tables, evaluating 8,192 rows took 51 s instead of 0.3 s.

**Cause.** `compute_unpenalized_losses` called the loss twice per additional output, and each call copied all outputs.

**Fix.** All additional outputs are [set to 0 together](bug-zeroed-outputs-withhold-better-model.md), in four calls per
micro-batch. That job took 13.6 s with `data.eval` and 12.2 s without it, in one run each on a busy machine.

**Test.** `test_call_count_does_not_depend_on_the_penalty_count` in `tests/models/test_loss_probe.py`.
