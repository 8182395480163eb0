# `export-serving` accepted a maximum over padding

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** One history scored 0.0137 or 0.0716, depending on the length of another row's.

**Cause.** The check had only two samples that filled the padded length, and their values could all exceed the
padding.

**Fix.** It also compares sequences of one element, with mixed, only negative and only positive values.

**Test.** `test_unmasked_extremum_of_a_sequence_is_refused` in `tests/export/test_serving_purity.py`.

**Notes.** It remains a check on samples, not a proof.
