# A cache in a module variable made the export unloadable

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** `train` published the model, and `predict` refused it because the constant `PAIR_CACHE`
differed. No release had this bug.

**Cause.** The other checks had filled the cache before the constants were recorded, so it looked
unchanged. At load time it was empty.

**Fix.** A process hashes each variable before its first pass. One that has changed since then is neither
recorded nor compared.

**Test.** `test_export_with_a_cache_in_a_variable_scores` in `tests/models/test_constant_identity.py`.

**Cost.** If a program itself changes such a variable of a reused module, only the outputs on fixed
samples are compared.
