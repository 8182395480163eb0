# A rerun after the deadline undid a rollback

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The rerun trained one more step, and published the withdrawn model under a new digest.

**Cause.** Only the final digest identified the result.

**Fix.** The output records a key for each job's result, which further steps under the same deadline do not
change. After the deadline such a job trains nothing.

**Test.** `test_rerun_after_the_deadline_does_not_undo_a_rollback` in
`tests/cluster/test_rerun_publication.py`, and
`test_further_steps_before_the_same_deadline_do_not_publish_again` in `tests/export/test_model_order.py`.
