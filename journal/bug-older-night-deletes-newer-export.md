# Overlapping nights deleted each other's parts

**Found by** an independent model-run test of the exports.

**Symptom.** Each attempt of two jobs deleted the other's parts. The newer job gave up, and its rerun left the
older model published.

**Cause.** Every unpublished attempt counted as failed, and a rerun compared the time of the export instead of
the order of the jobs.

**Fix.** Attempts name their owner, and only [abandoned ones](publication.md#abandoned-attempts) are deleted.
A rerun replaces the model of a job that started earlier.

**Test.** `test_only_abandoned_attempts_are_deleted` in `tests/export/test_output_changes.py`, and
`test_rerun_replaces_the_model_of_an_earlier_job_that_ended_later` in `tests/export/test_model_order.py`.
