# A changed Parquet file passed a resume

**Found by** an independent model-run test of the exports.

**Symptom.** A file whose used and unused list columns were in another order than in the previous file
was rewritten, and the job resumed.

**Cause.** The content checksum covered the unused column: see [the swapped
columns](bug-list-columns-swapped-between-files.md).

**Fix.** `LeafSelector` is keyed by the column paths.

**Test.** `test_content_checksum_covers_a_column_that_has_moved` in `tests/data/test_mixed_layouts.py`.
