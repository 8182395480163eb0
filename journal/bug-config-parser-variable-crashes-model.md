# A `ConfigParser` in a variable crashed the model check

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** `train` exited with 75, and an export of 0.4.0 could not be scored, because an unused option had
a `%`.

**Cause.** The search for constants called `__getitem__` of any mapping, and `getattr` of any object.

**Fix.** Only `models/inspection.py` looks inside the user's objects. It reads stored values through the
built-in types, skips proxies, and bounds the paths through a graph of objects. Methods that no reachable code
names are no longer searched for variables.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.

**Notes.** 54 varied models were trained and loaded with 0.4.0 and with the fix. That showed one regression of
the fix itself: an unused, randomly initialized layer in a variable made the export unloadable. The trainable
parameters of such a layer are therefore left to the fixed samples. Catching exceptions instead would have
left the side effects, as on an LRU dictionary.

**Cost.** A mapping that computes its values is compared only by its attributes. A vocabulary of 300,000
entries adds about 10 s to the check and 4 s to a load.
