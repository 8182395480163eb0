# Adam lost a small squared gradient if its second decay was near zero

**Found by** an independent model-run test of the clients.

**Symptom.** Four of 123 random jobs missed a float64 trainer by more than 1e-4. All had `betas[1] = 0`.

**Cause.** `v += (g*g - v) * (1 - beta2)` cancels if `v` is far larger than `g*g`.

**Fix.** Below a decay of 0.01, the moment is a weighted sum. Other decays keep their bits.

**Test.** `tests/numerics/test_adam_moments.py`.
