# After a rollback, the night with corrected code counted as withdrawn

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An offset that applied only in evaluation mode had the wrong sign. The night was rolled back, corrected and
run again. It exited with 0 and "it was rolled back". 0.4.0 did so too.

**Cause.** A rollback also marks the digest alone, since the hash of a definition differs between releases and CPU
types. Only another `model.raw_outputs` was exempt from that marker.

**Fix, in part.** `corrects_withdrawn_model` also exempts a model whose recorded outputs on fixed weights and samples
differ from those of each withdrawn export with its digest.

**Cost.** The publication removes the digest's marker, as for `model.raw_outputs`. The wrong code then stays withdrawn
only by the hash of its definition, which a new job with an unrelated edit or on another release or CPU type may not match.

**What remains.** A correction that the fixed samples do not show, or whose withdrawn export is deleted, still counts as
withdrawn. Comparing the hashes of the code would accept it, but then any unrelated edit before a retry would publish
weights that were withdrawn for bad data. `shardembed export` publishes the correction.

**Test.** `tests/export/test_corrected_code.py`, in which the correction for a rare input and that cost are expected failures.
