# A time in a special dictionary crashed the check

**Found by** an independent model-run review of the fixes.

**Symptom.** `train` exited with 75 for an unused time under an enumeration key, or in a frozen dictionary. No
release had this bug.

**Cause.** The check parsed the key's `repr`, and called the mapping's own `__setitem__`.

**Fix.** It uses the key itself, and the built-in type's method.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.
