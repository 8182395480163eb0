# `predict` reseeded the generator under the caller's other threads

**Found by** an independent model-run test of the clients.

**Symptom.** Another thread got 277 distinct values in 1,000 draws.

**Cause.** Each micro-batch seeded the global generator, and each call rewound it.

**Fix.** After the first call, only a model that [draws random numbers](bug-random-imputation-scores-vary.md) does so. The load still
seeds it.

**Test.** `tests/export/test_random_state.py`.
