# A resume with another `--output` replaced a later night

**Found by** an independent model-run test, by reading. 0.5.0 has the same code.

**Symptom.** A night with a mistyped output was stopped, and the next night was published. Resumed with the right output, the first one
replaced that model with status 0, so the later day was lost from the lineage.

**Cause.** An unfinished run recorded the export of a new output as the one to replace, as if it had just started.

**Fix.** It does so only if a new run could start from the same model, that is if `warm_start.path` has no other run's export.
Otherwise it replaces only its ancestors, and exits with 3. If only the mount path has changed, the whole record is kept: its earlier
exports had been read again, and so included later nights.

Withholding every warm start with a new output was rejected: a job that fine-tunes a fixed base model could not correct its output.

**Test.** `test_resume_replaces_the_model_of_another_output_only_like_a_new_run`, and `tests/export/test_scheduler_model.py`.

**Cost.** Such a resume reads the index of `warm_start.path`.

## With an absent warm start, it still did

**Found by** an independent model-run test of this fix.

**Cause.** A `warm_start.path` without an index, such as a missing mount, counted as unchanged. The run has loaded an export there, so it now counts as unknown.

**Test.** `test_resume_replaces_no_model_of_another_output_if_its_warm_start_is_absent`.
