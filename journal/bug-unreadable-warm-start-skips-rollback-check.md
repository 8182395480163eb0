# A denied read of the warm start skipped the check for rollbacks

**Found by** an independent model-run test of the external services.

**Symptom.** The descendant of a withdrawn model was published without a warning.

**Cause.** Every error but an outage meant "no export".

**Fix.** The model is withheld with status 3 and the cause. A rerun publishes it once the location is readable
or absent.

**Test.** `test_warm_start_must_be_readable_or_absent_at_the_end` in `tests/export/test_model_order.py`.
