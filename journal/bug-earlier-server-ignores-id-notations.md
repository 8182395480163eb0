# A running server of 0.4.0 scored an update with its old ID rules

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** After `apply_update`, the text `-0.0` scored 0.289, and 0.430 in `predict`.

**Cause.** The index gained `id_notations` under the same format name, and the old loader ignores unknown
keys.

**Fix.** An export with `list_separator`, or with `hash` and the current notations, has format 3, which the
old loader refuses. Others keep format 2.

**Test.** `test_newer_id_rules_have_a_format_that_earlier_loaders_refuse` in
`tests/export/test_serving_purity.py`.

**Notes.** Servers of such models need one restart from a full export.
