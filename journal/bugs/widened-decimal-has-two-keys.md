# A widened decimal had two keys

**Found by** an independent model-run test of 0.5.0.

**Symptom.** After Delta's type widening, one ID was hashed as `2.50` in earlier files and as `2.5000` in later ones.

**Cause.** Files were read with their own types, and a decimal's scale is part of its text.

**Fix.** A table's reader casts each decimal to the scale in the snapshot's schema.

**Cost.** One cast for each such column of an earlier file.

**Test.** `test_widened_decimal_is_one_id_in_all_files` in `tests/data/test_table_selection.py`.
