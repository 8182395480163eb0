# `predict --keep` changed values

**Found by** an independent model-run test of models and scoring.

**Symptom.** With files of differing types, "007" became 7 and a float64 was rounded to float32.

**Cause.** Every file's columns were cast to the types of the first.

**Fix.** The workers first read the kept columns' types of all files. The output gets Arrow's common
type, or text if there is none. A value that still does not fit gives status 2.

**Test.** `test_kept_columns_of_differing_types_keep_their_values` in
`tests/export/test_prediction_files.py`.

**Notes.** With `--keep`, the first rows of each file are read twice.
