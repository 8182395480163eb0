# A retry after an upgrade deleted an export with other scores

**Found by** an independent model-run repetition of the fault check.

**Symptom.** A job of 0.4.0 with a hashed table was repeated without its state. Its old export was
deleted as a duplicate, although the two score the ID `-0.0` differently.

**Cause.** A model's identity does not include `id_notations`, so that a retry is recognized.

**Fix.** The check for a duplicate compares that setting if a table is hashed.

**Test.** `test_retry_keeps_the_export_with_the_earlier_id_notations` in
`tests/compatibility/test_released_lineage.py`.
