# A lost `list_separator` lowered the baseline too

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The baseline had a log loss of 0.5247 instead of 0.4788, and a model with 0.5243 was published.

**Cause.** The separator counted as part of the file format, although it decides which rows a value selects.

**Fix.** If it differs, the export is scored with both separators. The result with fewer invalid rows, and
then with the lower loss, counts.

**Test.** The three tests of separators in `tests/export/test_gate_inputs.py`.

**Notes.** The export's separator alone would withhold the night on which the data changes its separator too.
Such a night now costs a scoring process with two passes, and the reply of a host has one more field.
