# A replaced coordinator deleted a rollback's marker

**Found by** an independent model-run test of the exports.

**Symptom.** Restarted agents published the withdrawn model again.

**Cause.** Markers were separate files, which a publisher deleted after its rename.

**Fix.** The withdrawn models are part of `model.json`. The files only mirror them.

**Test.** `test_paused_publisher_does_not_undo_a_rollback` in `tests/export/test_output_changes.py`.
