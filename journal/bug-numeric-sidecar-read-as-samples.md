# A `stats.json` or a query with a line of numbers was read as samples

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** With `column_names`, such a file beside the input was read. 0.4.0 skipped it.

**Cause.** One line with a field per column and a valid label made a file
[input](bug-marker-like-data-file-skipped.md).

**Fix.** A JSON document is never input. Without a header as evidence, half of the lines must be samples.

**Test.** `test_sidecar_with_lines_of_numbers_is_skipped` in `tests/data/test_file_selection.py`.
