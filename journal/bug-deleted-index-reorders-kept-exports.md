# After `model.json` was deleted, `rollback` published an old export

**Found by** an independent model-run review of the publication fixes.

**Symptom.** It needed two consecutive withdrawn exports between kept ones, and a later publication. No release
had this.

**Cause.** The order is rebuilt from the `index.previous` links, and the eviction of those exports deleted a
link between the kept ones.

**Fix.** A publication links each kept export to its new successor before the swap.

**Notes.** Ordering by `created_at` was rejected, because it has whole seconds of different clocks.

**Test.** `test_deleted_index_keeps_the_order_around_evicted_withdrawn_exports` in
`tests/export/test_output_recovery.py`.
