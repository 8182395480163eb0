# A file with a future time made live attempts look abandoned

**Found by** an independent model-run review of the publication fixes, as a lead that a test then reproduced.

**Symptom.** Each export deleted the parts of the other running ones, which then failed. No release had this cause.

**Cause.** The latest modification time in the output counted as now.

**Fix.** Now is the time of the caller's own last write.

**Test.** `test_only_abandoned_attempts_are_deleted` in `tests/export/test_output_changes.py`.
