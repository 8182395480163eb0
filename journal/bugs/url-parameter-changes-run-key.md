# A credential in `model.kwargs` changed the run key of `train`

**Found by** an independent model-run test of the fixes. Only unreleased code had it.

**Symptom.** With `token=` or `key=` in a URL of `model.kwargs`, the retry of a night of 0.5.0 trained again and replaced a later night.
So did `reference` after `train`.

**Cause.** A coordinator hashed the settings of its identity, which had become redacted. 0.5.0, `reference` and `validate` hashed the whole URL.

**Fix.** `build_provenance` redacts `model.kwargs` itself, for every command. It also computes the keys of 0.5.0, and a run uses those
if its commit, its warm start or its output has recorded them.

Hashing the whole URL again was rejected: a resume with a rotated credential would be a new run, and exports would hold a fast hash of the secret.

**Test.** `tests/compatibility/test_released_url_parameters.py`.

**Cost.** A run computes its keys twice.

## A night of 0.5.0 replaced a later one after a rotation

**Found by** reading the fix above, and reproduced with 0.5.0 and the unchanged programs.

**Symptom.** 0.5.0 had published a first night and a second. With a new `token=`, both the rerun of the first one's state directory and
its retry published it again, with status 0. 0.5.0 had refused such a resume. No file was trained twice: a warm start's retry exits with 2.

**Cause.** The stored key is a hash of the old credential, so the run got a new one. A cold start with a new key replaces what it finds.

**Fix.** A resume computes the old key from `model.kwargs` in the commit of 0.5.0. Later commits lack the credential, so they store
`redacted_run_key`, which shows that the run is still the same. A retry has no commit. If it has no name and a URL in `model.kwargs`,
it does not publish a digest that the output has since replaced. A withdrawn digest was already withheld.

Comparing the job with those of the stored exports would save the training, but was not built: it covers only `export.keep_count` nights,
and an export of 0.5.0 has also redacted parameters such as `key` that do change the run.

**Open.** An unnamed retry with another digest is a new run: one that a deadline ends at another step, or a withdrawn night on top of a
later one. The output then has only hashes that cover the old credential. 0.5.0 behaved alike.

**Tests.** Those with `rotated` in their names, in the same file. One is an expected failure.
