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

**Not fixable.** Two locations have no common transaction, so a crash between the two swaps leaves the model, as a rollback just after the publication does.

**Cost.** One more read of the warm start's index. An undone publication loses the oldest kept export.
