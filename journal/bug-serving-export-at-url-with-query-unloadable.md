# A serving export at a URL with a query could not be imported

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The command exited with 0, and all modules of the runtime were in the top directory.

**Cause.** Their subdirectory was appended after the query.

**Fix.** `ExportDirectory.get_url` inserts a name before the query, and the writer uses it.

**Test.** The first two tests of `tests/export/test_locations.py`.
