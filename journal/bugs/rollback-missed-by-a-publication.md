# A rollback did not withhold a model

Both were found by a model-run review of the records of 0.5.0. The tests are in `tests/export/test_run_keys.py`.

## The retry gained its first name

**Symptom.** An unnamed night was rolled back. Its retry with a `training.run_name` published the same model again.

**Cause.** The name is part of the keys that a rollback marks.

**Fix.** A named run also has the run key of the same run without a name, unless it sets `data.allow_repeated_files`. With other model code it is a new run:
a name and corrected code are the documented way to replace a withdrawn model.

**Cost.** Training a withdrawn unnamed run again with the same code now needs that setting as well as a name.

## The rollback was in another location

**Symptom.** A rollback of `warm_start.path` between a job's last check and its swap of `model.json` left the descendant published, with status 0.

**Cause.** The swap compares only the output.

**Fix.** The job checks again after the swap, and before it deletes any export. If the check fails, another swap restores the replaced index, and the job exits with 3.

The first export of an output has no index to restore. A directory has no conditional deletion, and a plain one could delete a later job's index. So that swap writes
an index without an export, which readers of every release refuse and the next publication replaces.

**Cost.** One more read of the warm start's index. An undone publication loses the oldest kept export.

## A crash between the two swaps

**Symptom.** `train` was killed before the second swap. Its resume found its own model published, and exited with 0.

**Cause.** A repeated export skips the check, because a rollback after a finished publication withdraws nothing.

**Fix.** The `.attempt` file of a published export shows that its coordinator did not finish. The job's next generation then repeats the check,
and restores the export before it, or the index without an export. It cannot tell whether the rollback preceded the crash, but the job has reported nothing yet.

**Limits.** Readers see the model until the job resumes: two locations have no common transaction. With `export.keep_count = 1`, no copy of the
replaced index exists, so the job exits with 3 and says that the model must not be served.

**Cost.** One more read of the output's index, if the warm start is in another location.

**Tests.** `tests/cluster/test_interrupted_publication.py` and `test_resume_repeats_the_check_of_an_interrupted_publication`.
