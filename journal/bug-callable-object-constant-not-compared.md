# The constants of a callable object were not compared

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** An export scored 0.075 instead of 0.904 after the file of a bucketizer changed.

**Cause.** Every callable counted as a definition without values.

**Fix.** Callable objects, partials, closures, default arguments and layers outside the model are values, and
their code is searched too.

**Test.** `test_changed_constant_in_an_object_is_refused` in `tests/models/test_object_inspection.py`.
