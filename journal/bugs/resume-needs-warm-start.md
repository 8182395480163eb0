# A resume with a new or moved `--output` needed its warm start

**Found by** an independent model-run test of [that fix](other-output-replaces-later-night.md). Only unreleased code had it.

**Symptom.** If `warm_start.path` was unreachable or damaged, the resume exited with 75 or 1, even with `check_rollback = false`.

**Cause.** `update_output` read the warm start's index before it knew whether the result mattered, and every error ended the resume.

**Fix.** It reads the index only for another location that has an export. The read is optional, unless the job must read the warm start
before it publishes anyway. If it fails, the run replaces only its ancestors: assuming an unchanged warm start could lose a later night.

**Test.** `test_resume_with_another_output_needs_no_warm_start`.

**Cost.** With an unreadable warm start and an unrelated model in the new output, the job exits with 3, and `export` publishes its model.
