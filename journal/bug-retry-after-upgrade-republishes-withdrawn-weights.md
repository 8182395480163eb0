# An unchanged retry after an upgrade undid a rollback

**Found by** an independent model-run review of recent changes. No release had this.

**Symptom.** 0.4.0 published a night on bad data with `soft_margin_loss`, and it was rolled back. After the upgrade, the same
command published the withdrawn weights again.

**Cause.** The exception for [a corrected `model.raw_outputs`](bug-corrected-raw-outputs-count-as-withdrawn.md) compared the
output types, which the releases infer differently, and not the setting.

**Fix.** The record of each stored export also has the setting, `raw_outputs`. Only a job that changes both is a correction.
`shardembed export` still publishes any other.

**Test.** `test_other_inferred_outputs_do_not_undo_a_rollback` in `tests/export/test_model_order.py`.

**Cost.** One optional field in `model.json`.
