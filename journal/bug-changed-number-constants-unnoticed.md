# A changed number was accepted on a load and on a resume

**Found by** an independent model-run test of the models.

**Symptom.** A price cap from a rewritten file changed 63% of the scores, and a resume reached another
digest.

**Cause.** Only arrays were recorded inside containers, and a resume compared no number.

**Fix.** The record has a checksum of the numbers in each container, object and closure, the declared
settings of PyTorch's layers, and probes with negative and larger inputs. A resume compares all of it.
Strings are not compared, since paths differ between machines.

**Test.** `test_changed_constant_never_changes_a_result` in `tests/models/test_constant_identity.py`.

**Cost.** Commits and exports have the field `nested`.
