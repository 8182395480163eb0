# After an upgrade, a rerun stored its model twice

**Found by** an independent model-run review of the publication fixes.

**Symptom.** The rerun of a finished job with `model.factory` evicted a good export, and `rollback` published
the same model again. No release had this.

**Cause.** The identity hashed the record of the constants, and 0.4.1 records more of them than 0.4.0.

**Fix.** `has_same_definition` compares two records by their values, and ignores the constants that 0.4.0 did
not record. Retention, reruns and retries use it. `data.id_notations` left the identity, because a retry from
initial values has the same weights with another value of it.

**Notes.** Leaving the constants out of the hash was rejected: a job without steps that changes one would evict
its predecessor. That can still happen once, as in 0.4.0, for a constant that neither the record of 0.4.0 nor
its probes show.

**Test.** `test_repeated_export_of_a_custom_model_of_release_0_4_is_stored_once` in
`tests/compatibility/test_released_lineage.py`.
