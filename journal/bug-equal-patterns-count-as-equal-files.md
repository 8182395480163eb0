# The retry of an earlier night replaced a later night of 0.4.0

**Found by** an independent model-run test of the fixes.

**Symptom.** Each night's files were at one constant path, and the later night had one more feature. After the upgrade,
a retry of the earlier night replaced it with status 0. 0.4.0 did so too.

**Cause.** Without a comparable hash, `has_same_training_files` took equal `data.train` patterns for equal files, so the
retry counted as a return to earlier settings.

**Fix.** Without a comparable hash, the files count as different.

**Cost.** A real [return to earlier settings](bug-reverted-feature-is-not-published.md) is not published over such an
export. That is the safer error: the output is unchanged, and the job names the remedy.

**Test.** `test_retry_under_a_constant_pattern_does_not_replace_a_night_with_a_new_feature` in
`tests/export/test_night_sequences.py`.
