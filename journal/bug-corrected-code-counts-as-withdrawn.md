# After a rollback, the night with corrected code counted as withdrawn

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An offset that applied only in evaluation mode had the wrong sign. The night was rolled back, corrected and
run again. It exited with 0 and "it was rolled back". 0.4.0 did so too.

**Cause.** A rollback also marks the digest alone, since the hash of a definition differs between releases and CPU
types. Only another `model.raw_outputs` was exempt from that marker.

**Attempt, reverted.** ef3092a also exempted a model whose recorded outputs on fixed weights and samples differed from
those of each withdrawn export with its digest. It published the correction, but also
[undid rollbacks](bug-probe-difference-undoes-rollback.md) in three ways, which is worse. Comparing the hashes of the code
would undo a rollback after any edit.

**Open.** `shardembed export` publishes the correction.

**Test.** The expected failures in `tests/export/test_corrected_code.py`.
