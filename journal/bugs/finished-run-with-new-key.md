# The rerun of a finished cold start replaced later nights

**Found by** an independent model-run test.

**Symptom.** A first night was run again from its state directory, after a change that a resume accepts but that changes the run key:
`model.execution`, or the upgrade of a model that writes to a constant. It trained nothing, and replaced the second night with status 0.

**Cause.** A new key cleared `end_reason`, so the run ended again. A cold start then records the current export as the one to replace.

**Fix.** A commit that has no step left keeps its `end_reason`, and so its recorded export, unless the job has a new `training.run_name`.

**Test.** `test_finished_cold_start_replaces_a_later_night_only_under_a_new_name` in `tests/export/test_run_keys.py`.

**Cost.** Such a rerun exits with 3, where one with the same key exits with 0: the output knows the run only by its old key.

## An unfinished attempt did too

An independent model-run test preempted a named cold start, published another attempt with late rows and a night on top of it, and resumed the first.
That one records the later night at its last step, and replaces it.

The output knows the name under another key, but so it does for a job that is continued with more steps, which may replace later nights.
Its log does not record which job published an entry.

**Fix.** A named job records its `earlier_run_keys`, an optional field of its provenance. `find_conflict` withholds a cold start if the log's latest
entry with its name has none of its keys, and the published model has another name or none.

**Rejected.** Comparing only the entries after the export that the run saw at its start needs no field. It misses an attempt that
starts after the other one has published, which had the same fault.

**Test.** `test_resumed_cold_start_replaces_no_successor_of_another_attempt` has both orders, and
`test_named_cold_start_with_more_steps_replaces_a_later_night` the case that must still publish.

**Cost.** The attempt trains its remaining steps before it exits with 3. A published job that 0.5.0 has resumed with more steps lacks
its earlier key, so after an upgrade it exits with 3 if a later night has been published.
