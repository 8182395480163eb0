# A rollback just before the rename did not stop the descendant

**Found by** an independent model-run test of the exports.

**Symptom.** A job published the descendant of a model that was withdrawn while it wrote its dense file.

**Cause.** The last check and the rename were separate steps.

**Fix.** The verdict is made on the state that the [compare-and-swap](publication.md#compare-and-swap)
expects, and again after a conflict. A rollback in a warm start's location that is not the output can still
fall after the check: no operation spans two locations.

**Test.** `test_rollback_just_before_the_swap_withholds_the_descendant` in `tests/export/test_model_order.py`.
