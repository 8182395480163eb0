# `predict --keep` refuses a struct with two fields of mixed number types

**Found by** an independent model-run test of the fixes.

**Symptom.** `{id: 2**60 + 1, price: 3}` in one file and `{id: 7.0, price: 2.5}` in another give status 2. Small IDs become floats.

**Cause.** `list_column_types` has candidates per file, not per field, so none has an integer `id` and a float `price`.

**Open.** No fix was run. A list of all combinations grows exponentially with the fields, and there was no time to
select and cast per field.

**Test.** `test_kept_struct_has_an_integer_and_a_float_field_from_two_integer_fields` in
`tests/export/test_prediction_files.py`, an expected failure.
