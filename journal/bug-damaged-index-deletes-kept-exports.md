# A damaged index made the next export delete all kept ones

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a truncation of `model.json`, the next job left 1 of 3 exports.

**Cause.** An invalid index was taken for none, so the new export had no link to the others.

**Fix.** `find_index` returns None only for an absent file. Jobs are refused before training. If the file is
deleted, the history is rebuilt from the copies of the indexes.

**Test.** `test_damaged_index_is_refused_until_it_is_deleted` in `tests/export/test_output_changes.py`.
