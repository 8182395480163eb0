# A large frozen parameter slowed training

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** Training was reported to be 7 times slower than with 0.4.0. With a frozen embedding of 26 MB, a step
of `train` took 3.9 times as long.

**Cause.** `detect_parameter_writes` hashed all parameters twice per micro-batch, and a serving copy hashed the whole
dense table once.

**Fix.** A micro-batch hashes at most 256 KiB of frozen parameters. For the others it compares addresses and version
counters, also those of the tensors that `.data` returns. Any other write is found by value: a cluster compares its
replicas with their owners before each snapshot, and now after each evaluation of such a model. The reference hashes
them after each evaluation. That step now takes 1.2 times as long as with 0.4.0 (one run on a busy machine).

**Test.** `tests/models/test_frozen_parameters.py`, and `test_frozen_parameter_is_not_hashed_in_each_micro_batch` in
`tests/export/test_caller_modules.py`.

**Cost.** A cluster cannot distinguish a write through NumPy or the `.data` of a view from corrupt memory, so it retries,
and exits with status 1 instead of 2. Such a write is missed if the model restores every bit before the next comparison.
Before, it had to do so in the same micro-batch.

**Notes.** Sampling would miss writes. Read-only pages would turn one into a crash without the parameter's name.
