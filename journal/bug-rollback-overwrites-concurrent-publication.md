# A rollback erased a model that was published meanwhile

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A model that a job published while `rollback` verified weights was in no list afterwards.

**Cause.** The rollback read the history before the verification, and replaced `model.json` without comparing
it.

**Fix.** The [compare-and-swap](publication.md#compare-and-swap). After another change the rollback exits with
2 and names `--to`. Restarting it was rejected: it would withdraw the new model and publish the bad one.

**Test.** `test_rollback_does_not_replace_a_model_that_it_has_not_seen` in
`tests/export/test_output_changes.py`.
