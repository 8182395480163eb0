# An interrupted eviction made a rollback fail halfway

**Found by** an independent model-run test of the exports.

**Symptom.** `rollback --to` a kept export exited with 1, and had withdrawn the good ones.

**Cause.** Kept exports were derived from links and files, and markers were written before the rename.

**Fix.** `model.json` lists the stored exports, so an evicted one is never offered. A failed rollback
withdraws nothing.

**Test.** `test_export_whose_eviction_was_interrupted_is_not_listed` in `tests/export/test_output_changes.py`.
