# The model check refused aligned sequences

**Found by** an independent model-run test of the exports.

**Symptom.** A model that joins items with their categories got status 2.

**Cause.** The fixed micro-batches drew each feature's lengths independently.

**Fix.** After an exception, the check retries with equal lengths, and then with full sequences.
Accepted models keep their inputs, and so their fingerprints.

**Test.** `test_model_that_needs_aligned_or_full_sequences_trains_and_scores` in
`tests/models/test_model_state.py`.
