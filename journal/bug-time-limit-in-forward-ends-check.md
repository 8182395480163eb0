# The check triggered the model's time limit

**Found by** an independent model-run review of the fixes.

**Symptom.** With its start time set to 0, the model called `sys.exit`. No release had this bug.

**Cause.** The user's code ran unrestricted on the replaced value.

**Fix.** It is [stopped before any other branch](bug-loss-check-hangs-in-loop.md).

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.
