# The early hand-over skipped a spare with another run's files

**Found by** an independent model-run test of the control plane.

**Symptom.** While the last commit was overdue, a spare with a longer run of the same job ID got no copy.

**Cause.** Only the ordinary hand-over made receivers archive other histories.

**Fix.** The early hand-over and each hedge call `separate_histories` too.

**Test.** `test_spare_archives_another_job_for_an_early_hand_over` in `tests/checkpoint/test_receiver_histories.py`.
