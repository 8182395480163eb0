# `predict` refused a data frame for an unused column

**Found by** an independent model-run test of exports.

**Symptom.** A pandas column with a number and a string, which the model does not use, raised an error.
The same columns in a dictionary were accepted.

**Cause.** Arrow converted the whole frame.

**Fix.** A frame that Arrow cannot convert is read column by column, by the rules for a dictionary.

**Test.** `test_unused_column_of_a_data_frame_is_not_converted` in
`tests/export/test_prediction_files.py`. It uses a stand-in, since pandas is no dependency.
