# A better ranker was withheld after a removed feature

**Found by** an independent model-run test of nightly sequences.

**Symptom.** Status 3 for a BPR model whose AUC rose from 0.7921 to 0.7943. Release 0.4.0 published it.

**Cause.** A [removed input can lower a penalty](bug-gate-counts-removed-table-as-gain.md), so the log loss is judged too.
A pairwise loss leaves the offset of the scores arbitrary, and the initialized input layer moved it.

**Fix.** The metrics equal those of a click model that lost its calibration, so the loss is probed. If it reads a label's
output but keeps its values when 4 is added or subtracted, that label is judged by its AUC. The mean of the loss is still
judged, with and [without penalties](bug-lower-penalty-hides-worse-predictions.md).

**Test.** `test_pairwise_ranker_is_published_after_a_removed_table_shifts_its_scores` and the test after it in
`tests/export/test_gate_inputs.py`, and `test_offset_invariance_is_detected` in `tests/models/test_loss_probe.py`.

**Notes.** After a change of the loss or its module, the log loss is still judged: the export may have been calibrated.
The baseline has one more field, with a default.
