# A URL's signature reached exceptions and standard output

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** It was in the error of `load_model` and in the output of `import-torchrec`.

**Cause.** Only standard error was redacted.

**Fix.** The consoles and `print_json` redact all that they print, and the functions of the Python API redact
each exception with its causes.

**Test.** The tests of the signature in `tests/export/test_locations.py`.

**Notes.** Redaction in the base class of the errors would miss their causes, such as an OSError.
