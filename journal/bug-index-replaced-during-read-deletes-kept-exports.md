# A truncated read of the index deleted all kept exports

**Found by** an independent model-run test of the exports.

**Symptom.** A rollback between a job's HeadObject and GetObject left only that job's model.

**Cause.** Arrow read the old size of the new object, and an invalid index was taken for none.

**Fix.** An invalid index is read again, and is an error if the bytes are the same.

**Test.** `test_index_that_is_truncated_by_its_replacement_is_read_again` in
`tests/export/test_output_changes.py`.
