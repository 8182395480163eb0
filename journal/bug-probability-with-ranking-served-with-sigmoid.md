# A probability with a ranking term got a second sigmoid

**Found by** an independent model-run review of the fixes.

**Symptom.** Rates of 0.02 to 0.9 were served as 0.506 to 0.709. A hinge loss plus a ranking term was a logit too.

**Cause.** The clamped cross-entropy has no slope outside [0, 1], so the ranking term alone decided.

**Fix.** That of [the z-loss](bug-softmax-with-z-loss-served-without-sigmoid.md): a ranking term does not count
beside a term that fits the label.

**Test.** `test_penalties_and_ranking_terms_keep_the_output_type` in `tests/models/test_output_types.py`.
