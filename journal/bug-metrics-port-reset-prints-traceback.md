# A TCP health check printed a traceback

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** Each connection to the metrics port that ended with a reset printed one.

**Cause.** `socketserver` prints every exception of a handler.

**Fix.** The handler ignores `ConnectionError`. Other exceptions are still printed.

**Test.** `tests/cli/test_monitoring_server.py`.
