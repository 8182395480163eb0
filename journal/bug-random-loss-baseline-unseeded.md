# The gate scored an export by a random loss without the seed

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** With sampled negatives, the baseline's loss was 0.654 instead of 0.610, and a worse model
was published. No release had this bug.

**Cause.** The fix of [the reseeded generator](bug-predict-reseeds-other-threads.md) stopped seeding
after the first call unless the outputs were random. It never ran the loss.

**Fix.** A call that includes the loss is always seeded.

**Test.** `test_random_loss_is_seeded_in_every_call` in `tests/export/test_random_state.py`.
