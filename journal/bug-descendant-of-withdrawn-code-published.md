# The descendant of a withdrawn code change was published

**Found by** an independent model-run test of the exports.

**Symptom.** The job exited with 0 instead of 3.

**Cause.** Ancestors had only a digest, which the restored model shared.

**Fix.** Ancestors have the whole [identity](publication.md#identity). Those that 0.4.0 recorded are still
compared by digest.

**Test.** `test_descendant_of_a_withdrawn_change_of_settings_is_withheld` in
`tests/export/test_model_order.py`.
