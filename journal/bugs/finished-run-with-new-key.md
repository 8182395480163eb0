# The rerun of a finished cold start replaced later nights

**Found by** an independent model-run test.

**Symptom.** A first night was run again from its state directory, after a change that a resume accepts but that changes the run key:
`model.execution`, or the upgrade of a model that writes to a constant. It trained nothing, and replaced the second night with status 0.

**Cause.** A new key cleared `end_reason`, so the run ended again. A cold start then records the current export as the one to replace.

**Fix.** A commit that has no step left keeps its `end_reason`, and so its recorded export, unless the job has a new `training.run_name`.

**Test.** `test_finished_cold_start_replaces_a_later_night_only_under_a_new_name` in `tests/export/test_run_keys.py`.

**Cost.** Such a rerun exits with 3, where one with the same key exits with 0: the output knows the run only by its old key.
