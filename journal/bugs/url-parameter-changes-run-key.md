# A credential in `model.kwargs` changed the run key of `train`

**Found by** an independent model-run test of the fixes. Only unreleased code had it.

**Symptom.** With `token=` or `key=` in a URL of `model.kwargs`, the retry of a night of 0.5.0 trained again and replaced a later night.
So did `reference` after `train`.

**Cause.** A coordinator hashed the settings of its identity, which had become redacted. 0.5.0, `reference` and `validate` hashed the whole URL.

**Fix.** `build_provenance` redacts `model.kwargs` itself, for every command. It also computes the keys of 0.5.0, and a run uses those
if its commit, its warm start or its output has recorded them.

Hashing the whole URL again was rejected: a resume with a rotated credential would be a new run, and exports would hold a fast hash of the secret.

**Test.** `tests/compatibility/test_released_url_parameters.py`.

**Cost.** A run computes its keys twice. A run of 0.5.0 is recognized only with the credentials that it had.
