# `predict --keep` wrote the raw bytes of a UUID as text

**Found by** an independent model-run test of the clients.

**Symptom.** A column with UUIDs in one file and strings in another had the 16 bytes of each UUID, or
was refused if they were not UTF-8.

**Cause.** Arrow casts the storage of a UUID.

**Fix.** `cast_column` formats UUIDs as the decoder of IDs does.

**Test.** `test_kept_uuid_beside_strings_becomes_its_text` in `tests/export/test_prediction_files.py`.
