# A job was withheld in favor of a shorter copy of itself

**Found by** an independent model-run review of the quality gate and the publication. No release had this.

**Symptom.** A run with a small `max_steps` published a copy of an interrupted job's commit. That job then finished with status 3,
and the output kept step 79 of 2,000.

**Cause.** A copy is [ordered by its own start](bug-shorter-run-replaces-its-continuation.md), so it counted as a later job.

**Fix.** A published model with the job's `start_time` and fewer steps is a part of that job, and does not withhold it.

**Test.** `test_job_replaces_a_shorter_copy_of_itself` in `tests/export/test_model_order.py`.
