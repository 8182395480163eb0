# After the upgrade, a retry undid the rollback of a night that its deadline had ended

**Found by** an independent model-run review of the quality gate and the publication.

**Symptom.** 0.4.0 had published and withdrawn a `model.factory` night. Its retry in a new state directory was published.

**Cause.** The [retry key](bug-retry-republishes-withdrawn-deadline-night.md) covered the hash of the model's constants, of which
0.4.0 recorded fewer.

**Fix.** A job that began before 0.4.1 stores a key without the constants, and a retry looks for both of its keys.

**Test.** `test_only_two_complete_runs_differ_by_their_digests` in `tests/export/test_deadline_retries.py`.

**Cost.** After a rollback of such a night, a job that corrects only a constant or an initial value counts as its retry.
Another `training.deadline` publishes it.
