# A job with large row groups missed its deadline

**Found by** an independent model-run test of the cluster's fixes.

**Symptom.** With row groups of 120 steps and S3 at 3 Mbit/s, the model was published 2 s late in some runs.

**Cause.** The [amortized reserve](bug-two-stalls-trigger-deadline.md) covers only the steady rate. The evaluation also waits for
its first row group, and probably shares the link with the training read that is in flight at the stop.

**Fix.** The reserve adds twice the generation's second slowest step, at most the evaluation's time again.

**Cost.** A field in the heartbeat. A job with two slow steps stops that much earlier.

**Test.** `test_reserve_includes_the_initial_waits_for_row_groups` in `tests/cluster/test_deadline_reserve.py`.
