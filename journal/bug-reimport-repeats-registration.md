# A second import repeated the registration of an operator

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** `load_model` failed if the caller had imported the model's module. No release had this bug.

**Cause.** A local module was always imported again.

**Fix.** If the second import fails, the first is reused, provided that its functions are those of the
verified source.

**Test.** `test_module_that_cannot_be_imported_again_is_reused_while_it_is_current` in
`tests/models/test_object_inspection.py`.

**Notes.** The file's time cannot decide this: it may have been written after the process started, and before
the import.
