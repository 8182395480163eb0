# Sidecars were read as samples in input without a header and a label

**Found by** an independent model-run test of the clients. No release had this.

**Symptom.** `predict` scored a `day.done` with a date and a row count, and refused a directory because of its `README.md`.

**Cause.** Without a label column, any one line with the right field count made such a file input.

**Fix.** Half of the lines must fit, as with a label, and a single line counts as a marker.

**Test.** `test_sidecars_of_input_without_header_and_label` in `tests/data/test_file_selection.py`.

**Cost.** One unlabeled sample in a file that is named like a marker is skipped, as in 0.4.0. A marker with several
lines of the right field count is still read.
