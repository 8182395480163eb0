# The retry of a night that its deadline had ended undid its rollback

**Found by** an independent model-run test of the operator's tools.

**Symptom.** In a new state directory, the same command trained the same files and published.

**Cause.** A retry is recognized by its digest, which depends on the step at which a deadline stops it.

**Fix.** With `training.stop_at_deadline`, each published result also has a key of its settings, files,
definition, warm start and deadline. A rollback of a result holds for all jobs with that key.

**Test.** `test_retry_that_ends_at_another_step_does_not_undo_a_rollback` in
`tests/export/test_model_order.py`.

**Notes.** To train such a night to its end on purpose, change `training.deadline`, or publish it with
`shardembed export`. Each entry of `publication.results` has one more field.
