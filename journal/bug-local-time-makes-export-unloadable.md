# A local time made the export unloadable

**Found by** an independent model-run review of the fixes.

**Symptom.** `predict` refused a model with `time.localtime()` in a dictionary. No release had this bug.

**Cause.** Its fields were compared as the numbers of a tuple.

**Fix.** A `struct_time` is not compared, like a `datetime`. Only the outputs on fixed samples cover it.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.
