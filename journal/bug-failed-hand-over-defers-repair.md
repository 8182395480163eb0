# After a failed hand-over, the repair waited for new steps

**Found by** a model's reading of the rules, and reproduced with a receiver whose disk was full for a moment.

**Symptom.** The remaining host trained, while only the leaving ones had the commit's files. They were not released, but
the repair could begin up to 30 s later, after their notice.

**Cause.** A failed hand-over is repeated only while the job cannot train, and every repair first waited for new steps.

**Fix.** A generation that follows a failed hand-over begins with its repair.

**Test.** `test_repair_precedes_the_first_step_after_a_failed_hand_over` in `tests/cluster/test_preemption.py`.
