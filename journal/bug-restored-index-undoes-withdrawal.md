# Restoring `model.json` from a backup undid a withdrawal

**Found by** an independent model-run review of the publication fixes.

**Symptom.** The rerun of a withdrawn night published it, and deleted its marker files. No release had this.

**Cause.** The record in `model.json` overrode the marker files, even if it was older than they were.

**Fix.** A marker file counts unless the record lists it under `revoked_marker_names`, and only such files are
deleted.

**Notes.** Counting every file was rejected: a delayed write or a crash leaves the marker of a restored model.
Each read of the state now lists the output too. A backup still gives up the later exports, which the error now
says.

The first fix missed a model that was restored before the backup and withdrawn again after it: the backup revoked
the marker's name. Each withdrawal now also writes markers with its change ID, which no earlier index can list. That
doubles the number of markers.

**Test.** `test_restored_index_keeps_a_later_withdrawal`, `test_restored_index_keeps_the_second_withdrawal_of_a_model` and
`test_outdated_marker_file_does_not_withdraw_a_restored_model` in `tests/export/test_output_recovery.py`.
