# `predict --keep` could not write a UUID to CSV

**Found by** an independent model-run test of 0.5.0.

**Symptom.** Status 2 with a message about lists, or raw bytes if those were valid UTF-8.

**Cause.** The escaping of formulas cast the column's bytes to a string.

**Fix.** It writes the canonical text, as `--keep-type` does. Other columns cost the same.

**Test.** `test_uuids_are_written_to_csv_as_their_text` in `tests/export/test_prediction_files.py`.
