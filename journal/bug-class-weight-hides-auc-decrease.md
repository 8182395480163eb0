# With a class weight, the gate ignored the AUC after a new feature

**Found by** an independent model-run test of nightly sequences.

**Symptom.** A new table lowered a mean penalty. The AUC fell from 0.759 to 0.703, and the model was published.

**Cause.** `find_regression_despite_objective` skipped a label for which the export is worse than a constant.

**Fix.** If it is the only label and its AUC falls by over `MIN_AUC_SHIFT`, `find_auc_decrease` judges it.

**Test.** `test_class_weight_does_not_hide_a_lower_auc_after_a_new_table` in `tests/export/test_gate_inputs.py`.

**Notes.** The metrics do not distinguish a weighted label from a masked or untrained one, whose AUC varies in valid nights.
Smaller decreases and jobs with several labels are judged by [the loss without penalties](bug-lower-penalty-hides-worse-predictions.md).
