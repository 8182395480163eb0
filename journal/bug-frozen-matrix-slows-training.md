# A large frozen parameter slows training

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** Training was reported to be 7 times slower than with 0.4.0.

**Cause.** `detect_parameter_writes` hashes all parameters twice per micro-batch.

**Fix.** Open. Sampling would miss conditional writes, and a cached hash must know when a restore fills the table.

**Test.** `test_frozen_parameter_is_not_hashed_in_each_micro_batch`, expected to fail, in `tests/export/test_caller_modules.py`.

**Notes.** Version counters miss writes through `.data` and NumPy, so a fix needs a hash before each commit and export.

**Reverted attempt.** Hashing only before commits and evaluations took a step with 26 MB of frozen weights from 3.9 to 1.2
times the time of 0.4.0 (single runs, on a busy machine). It missed a write through NumPy that the model undoes before the
next check, and it had to override `nn.Parameter.data`. The cost stays, since a wrong result is worse.
