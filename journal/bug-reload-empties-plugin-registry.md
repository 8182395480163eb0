# A second import emptied a registry

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** The factory raised `KeyError`.

**Cause.** The caller had filled the registry of the first import.

**Fix.** If the factory raises, it runs again with the earlier modules, provided that their code is current. They are checked like other reused modules.

**Test.** `test_factory_reads_registry_that_the_caller_filled` in `tests/export/test_caller_modules.py`.

**Notes.** A registry that only the forward pass reads, or that has a default entry, is not covered.
