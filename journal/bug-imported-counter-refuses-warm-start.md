# A large imported batch count refused the warm start

**Found by** an independent model-run test of nightly sequences. No release had this bug.

**Symptom.** Status 2 for a `num_batches_tracked` of 20,000,001. The message's remedy was refused too.

**Cause.** A warm start refuses to round an integer, and training cannot change a tensor that is stored exactly.

**Fix.** This counter is rounded, as in 0.4.0. It affects no score.

**Test.** `test_large_counter_of_a_batch_normalization_is_a_valid_warm_start` in `tests/export/test_torchrec.py`.
