# A difference on the fixed samples undid a rollback

**Found by** an independent model-run test of the fixes.

**Symptom.** A withdrawn model was published again with status 0 in three cases. No release has this bug.

- The code gained a clamp that changed no real score.
- A correction was published, and then the wrong code ran again on another release or with an unrelated edit.
- A bfloat16 model ran again with `training.portable_arithmetic`.

**Cause.** [An attempted fix](bug-corrected-code-counts-as-withdrawn.md) took any difference of the probe logits for a
correction. The probes include extreme inputs and depend on rounding. The correction's export also revoked the marker of
the digest, which the wrong code shares.

**Fix.** ef3092a is reverted.

**Test.** `test_edit_that_changes_no_real_score_stays_withdrawn` and
`test_wrong_code_stays_withdrawn_after_a_job_with_corrected_code` in `tests/export/test_corrected_code.py`.
