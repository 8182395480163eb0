# A constant under an enumeration key was not compared

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** An export scored 0.075 instead of 0.904 after a file changed.

**Cause.** Keys other than numbers and strings were skipped, and so were slots.

**Fix.** `format_key` also names enumeration members, tuples, dates, classes and dataclasses, and
`read_attributes` reads slots.

**Test.** `test_changed_constant_in_an_object_is_refused` in `tests/models/test_object_inspection.py`.
