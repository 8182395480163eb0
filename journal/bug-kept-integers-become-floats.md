# `predict --keep` printed integer IDs as floats

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** With int64 in one file and float64 in another, as pandas writes a column with a null,
`20240301000123` became `2.0240301000123e+13`. 0.4.0 was right.

**Cause.** The unreleased choice of a common type looked only at the types, and Arrow promotes these two to
float64.

**Fix.** Between kinds of numbers the values decide: the first integer or decimal type that holds all of them,
then a float, then text. A float32 is widened through its shortest text.

**Test.** `test_kept_numbers_of_differing_kinds_keep_their_text` in `tests/export/test_prediction_files.py`.

**Notes.** Such input is read twice. Beside a fraction, large integers are still printed as exact floats.
