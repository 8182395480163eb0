# One entry's version pinned another entry of the table

**Found by** an independent model-run test of 0.5.0.

**Symptom.** `data.train` had one table twice, the second time with `version`. On two hosts the retry trained 1,024 of 1,536 rows.

**Cause.** Pins were keyed by split and table ID, so the last entry's snapshot replaced the others.

**Fix.** Each entry has a key. The last entry of a table keeps that of 0.5.0, which also applies to an entry without a pin
of its own, so earlier commits resume. The filter cannot be the key: two versions of an overwritten table need none.

**Cost.** None.

**Test.** `test_each_entry_keeps_its_own_snapshot` in `tests/data/test_table_resume.py`.
