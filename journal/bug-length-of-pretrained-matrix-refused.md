# The length of a pretrained matrix counted as a read

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A model with `len(MATRIX)` beside `from_pretrained(MATRIX, freeze=False)` was refused. No release
had this bug.

**Cause.** Only operations that return a shape, a type or a device were exempt.

**Fix.** `select_read_arguments` omits the arguments of which a function reads only metadata. Indexing that
returns a view is no read: an operation on the view is.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.
