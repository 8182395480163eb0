# A rollback exited with 75 after it had published

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The documented repetition withdrew a good model.

**Cause.** Steps after the replacement of `model.json` failed like those before it.

**Fix.** The swap is the only step that counts. After an error the command looks for its change ID, and if it
cannot tell, exits with 1 and names the idempotent `--to` command.

**Test.** `test_rollback_that_may_have_published_is_never_resumable` in `tests/export/test_output_changes.py`.
