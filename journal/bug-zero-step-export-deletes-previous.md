# A zero-step export with another input setting deleted its predecessor

**Found by** an independent model-run test of the exports.

**Symptom.** `rollback` skipped the good export, whose files were gone.

**Cause.** The identity covered only the digest, `[model]` and the dense layout.

**Fix.** [One identity](publication.md#identity) covers every setting that is not known to act only through
the weights.

**Test.** `test_same_weights_with_other_settings_are_another_model` in `tests/export/test_output_changes.py`.
