# A time in a read-only mapping changed the scores

**Found by** an independent model-run review of the fixes.

**Symptom.** Each load of the export gave other scores. No release had this bug.

**Cause.** The time could not be replaced, and the unchanged result counted as proof that it had no effect.

**Fix.** The check confirms each replacement, and assumes an effect if one failed. It reaches the dictionary
behind a `MappingProxyType`.

**Test.** `test_import_time_with_an_effect_is_refused_in_a_read_only_object` in
`tests/models/test_object_inspection.py`.
