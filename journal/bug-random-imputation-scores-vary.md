# A model that imputes with noise gave one request several scores

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** Four calls returned 0.694, 0.661, 0.567 and 0.666. No release had this bug.

**Cause.** A loaded model was seeded only if its outputs varied on fixed samples, which did not reach the
imputation.

**Fix.** Each unseeded call of the user's code compares the generator's state before and after. If it has
changed, the call is repeated under a dispatch mode, which sees only this thread's operators. If one of
them is random, the state is restored, and this call and all later ones are seeded.

**Test.** `test_draws_for_inputs_outside_the_fixed_samples_are_repeatable` in
`tests/export/test_random_state.py`.

**Cost.** A call during which another thread draws runs twice.
