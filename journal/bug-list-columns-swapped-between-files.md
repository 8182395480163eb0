# List features were swapped between Parquet files

**Found by** an independent model-run test of the input.

**Symptom.** With the list columns `clicked, bought` in one file and `bought, clicked` in the next, the
second file's features were swapped. `reference` agreed, and the digest depended on the host count.

**Cause.** The page decoder and `LeafSelector` reused leaf indices if `ParquetSchema.equals`. That
compares only leaves, and every list calls its leaf `element`.

**Fix.** `ParquetLayout` holds the column paths, the Parquet schema and the Arrow schema. The page
decoder's plan is keyed by all three, and the leaf indices by the paths.

**Test.** `test_files_of_one_job_may_differ_in_layout` in `tests/data/test_mixed_layouts.py`, a seeded
property test whose expected bags are those that it wrote.

**Notes.** Each file now costs one query of its column paths. An old commit whose content checksum
covered the wrong column is refused as changed. Accepting it would need the old, order-dependent
selection, and such a job is likely to have read the wrong column.
