# A slow export replaced the model of the next night

**Found by** an independent model-run review of the publication fixes.

**Symptom.** A job without a warm start had committed its last step before the next night started, and still
published over it. No release had this.

**Cause.** `finish_time` was set only by a run that began with no step left, and its absence counted as not yet
finished.

**Fix.** Every candidate has it: the time of the last commit, or in `reference` of the last step.

**Test.** `test_slow_export_does_not_replace_a_night_that_started_later` in
`tests/export/test_night_sequences.py` and `tests/cluster/test_slow_export.py`.
