# A log on the full disk ended the job

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** With standard error redirected to the full state disk, `train` exited with status 1.

**Cause.** The progress display raised `ENOSPC` into the loops of the launcher and the agent.

**Fix.** Each process of the package replaces its standard error with one that discards what cannot be
written. That also covers log records and a model's `print` in a worker. A summary that cannot be
printed gives status 75.

**Test.** `test_log_on_a_full_disk_does_not_end_the_job` in `tests/cluster/test_train_reporting.py`.

**Notes.** Catching the error in the display would not suffice: the text stays in the buffer, and Python
exits with 120 when its last flush fails. Lines written while the disk is full are lost.
