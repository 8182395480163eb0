# A large frozen parameter slows training

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** Training was reported to be 7 times slower than with 0.4.0.

**Cause.** `detect_parameter_writes` hashes all parameters twice per micro-batch.

**Fix.** Open, not tried. Sampling would miss conditional writes, and a cached hash must know when a restore fills the table.

**Test.** `test_frozen_parameter_is_not_hashed_in_each_micro_batch`, expected to fail, in `tests/export/test_caller_modules.py`.

**Notes.** Version counters miss writes through `.data` and NumPy, so a fix needs a hash before each commit and export.
