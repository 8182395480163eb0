# One request crashed the serving process

**Found by** an independent model-run test of the clients.

**Symptom.** A list of an `np.datetime64` and an `np.int64` gave SIGSEGV.

**Cause.** Arrow's inference crashes on it.

**Fix.** [Mixed values](bug-request-id-depends-on-other-rows.md) no longer reach it.

**Test.** `test_row_does_not_depend_on_the_other_values` in `tests/export/test_request_values.py`.
