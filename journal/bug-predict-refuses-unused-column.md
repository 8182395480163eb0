# `predict` refused a data frame for an unused column

**Found by** an independent model-run test of the exports.

**Symptom.** A pandas frame whose unused column had a number and a string raised an error.

**Cause.** The whole frame was converted to Arrow.

**Fix.** A frame is converted by column, like a dictionary, with the named levels of its index.

**Test.** `test_unused_column_of_a_data_frame_is_not_converted` in
`tests/export/test_request_values.py`.
