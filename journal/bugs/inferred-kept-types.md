# The types of kept columns were inferred

**Common cause.** `predict --keep` chose one type for a column whose type differs between files. Each choice changed or
refused some values.

**Current rule.** `--keep-type` declares the type of a field with different kinds of numbers, and an inexact cast is an
error. See [prediction.md](../design/prediction.md#the-types-of-kept-columns).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="kept-integers-become-floats"></a>

## `predict --keep` printed integer IDs as floats

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** With int64 in one file and float64 in another, as pandas writes a column with a null,
`20240301000123` became `2.0240301000123e+13`. 0.4.0 was right.

**Cause.** The unreleased choice of a common type looked only at the types, and Arrow promotes these two to
float64.

**Fix.** Between kinds of numbers the values decide: the first integer or decimal type that holds all of them,
then a float, then text. A float32 is widened through its shortest text.

**Test.** `test_kept_numbers_of_differing_kinds_keep_their_text` in `tests/export/test_prediction_files.py`.

**Notes.** Such input is read twice. Beside a fraction, large integers are still printed as exact floats.

<a id="kept-struct-with-large-integer-refused"></a>

## `predict --keep` refused a struct with a large integer

**Found by** an independent model-run test of the clients.

**Symptom.** A struct field that is an int64 above 2^53 in one file and a whole float in another was
refused. 0.4.0 kept it. No release has this bug.

**Cause.** The values decided between integers and floats only for scalars and lists. A field always
became a float.

**Fix.** `restore_integer_types` adds candidates with the integer fields of all files, and with those of
each file.

**Test.** `test_kept_struct_fields_stay_integers_beside_whole_floats` in
`tests/export/test_prediction_files.py`.

<a id="kept-struct-with-two-mixed-fields"></a>

## `predict --keep` refuses a struct with two fields of mixed number types

**Found by** an independent model-run test of the fixes.

**Symptom.** `{id: 2**60 + 1, price: 3}` in one file and `{id: 7.0, price: 2.5}` in another give status 2. Small IDs become floats.

**Cause.** `list_column_types` has candidates per file, not per field, so none has an integer `id` and a float `price`.

**Open.** No fix was run. A list of all combinations grows exponentially with the fields, and there was no time to
select and cast per field.

**Test.** `test_kept_struct_has_an_integer_and_a_float_field_from_two_integer_fields` in
`tests/export/test_prediction_files.py`, an expected failure.

<a id="kept-uuid-becomes-bytes"></a>

## `predict --keep` wrote the raw bytes of a UUID as text

**Found by** an independent model-run test of the clients.

**Symptom.** A column with UUIDs in one file and strings in another had the 16 bytes of each UUID, or
was refused if they were not UTF-8.

**Cause.** Arrow casts the storage of a UUID.

**Fix.** `cast_column` formats UUIDs as the decoder of IDs does.

**Test.** `test_kept_uuid_beside_strings_becomes_its_text` in `tests/export/test_prediction_files.py`.

<a id="predict-changes-kept-values"></a>

## `predict --keep` changed values

**Found by** an independent model-run test of models and scoring.

**Symptom.** With files of differing types, "007" became 7 and a float64 was rounded to float32.

**Cause.** Every file's columns were cast to the types of the first.

**Fix.** The workers first read the kept columns' types of all files. The output gets Arrow's common
type, or text if there is none. A value that still does not fit gives status 2.

**Test.** `test_kept_columns_of_differing_types_keep_their_values` in
`tests/export/test_prediction_files.py`.

**Notes.** With `--keep`, the first rows of each file are read twice.
