# A fork could deadlock the parent server

**Found by** an independent model-run test of models and serving. No release has it.

**Symptom.** A fork never returned while another thread's eager model submitted to a `ThreadPoolExecutor`.

**Cause.** The handlers before a fork run in the reverse order of their registration. That of `concurrent.futures` took its lock, and ours then waited for a call that needed it.

**Fix.** A call registers our handler again if modules were imported since the last registration. Importing that one module first would have left `logging` and any other library.
An audit hook runs before all handlers, but would slow the whole server.

**Test.** `tests/export/test_forked_predictions.py`.

**Notes.** A library that is first imported during the very call for which a fork waits still precedes it.
