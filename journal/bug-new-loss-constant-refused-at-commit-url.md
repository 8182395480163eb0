# A job with another constant in its loss took the ID of another job

**Found by** an independent model-run review of the changes to recovery.

**Symptom.** A loss read its weight from a file. After that file changed, each new state directory at the same `commit.url` was
refused with the advice to use a new state directory.

**Cause.** The [choice of the ID](bug-other-model-code-takes-job-id.md) compared the stored constants of the model. Those of a loss have only hashes.

**Fix.** It also compares the hashes, except those of the arrays and outputs that it compares with a tolerance.

**Cost.** If a loss computes a constant whose bits depend on the CPU type, a new state directory on another type starts at step 0.
It was refused. With `portable_arithmetic` newly enabled, it resumes.

**Test.** `test_other_constant_of_the_loss_is_another_job`.
