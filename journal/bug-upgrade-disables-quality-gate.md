# A night that 0.3.0 began had no gate after an upgrade

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With a class weight, an AUC of 0.275 replaced one of 0.726.

**Cause.** A baseline of 0.3.0 has no values of `model.loss`, and the label's log loss was not
comparable. No comparison counted as a pass.

**Fix.** Such a label is judged by its AUC, and a model is withheld if no metric compares it with
the export.

**Test.** `test_baseline_without_loss_sums_still_judges_a_weighted_loss` in
`tests/export/test_gate_comparability.py`.

**Notes.** Such a baseline also lacks the export's own metrics, so the check for corrupt input finds
only inverted or constant labels in that night, and constant ones only with the default loss.
