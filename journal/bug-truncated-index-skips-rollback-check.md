# A truncated read of the index skipped the check for rollbacks

**Found by** an independent model-run test of the exports.

**Symptom.** The descendant of a withdrawn model was published with status 0.

**Cause.** That of [the deleted exports](bug-index-replaced-during-read-deletes-kept-exports.md).

**Fix.** The same. A job now reads the index less often, so the rollback in the test that found the bug comes after
the publication. The tests below have both halves of its trigger.

**Test.** `test_index_that_is_truncated_by_its_replacement_is_read_again` in
`tests/export/test_output_changes.py`, and `test_rollback_just_before_the_swap_withholds_the_descendant` in
`tests/export/test_model_order.py`.
