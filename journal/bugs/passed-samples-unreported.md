# The coordinator did not see the micro-batches that a slow host had passed on

**Found by** reading, while the limit on passed micro-batches was raised.

**Symptom.** By the code, a slow CPU that had given up half of its samples looked half as slow, and the review predicted the running plan with
the planned counts. No run was made to show it, and no result was wrong.

**Cause.** Both read a heartbeat's `lookups_per_step` as the trained samples. The step reported the IDs of the planned samples, which the
check for drift needs.

**Fix.** A step also reports the IDs that it passed or received, and the heartbeat includes them.

**Tests.** `test_recent_lookups_are_those_of_the_trained_samples`, and the sums in `tests/training/test_sample_passing.py`.
