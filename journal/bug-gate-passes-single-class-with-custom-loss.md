# A model that was trained on one class was published

**Found by** an independent model-run test of models and scoring.

**Symptom.** With a focal loss and a warm start without metrics, the mean probability went from
0.498 to 0.0099.

**Cause.** The rule for one class applied only to the default loss, since a log of positives is
normal for two towers.

**Fix.** The model check finds whether inverted labels change the loss. If so, constant labels are
withheld, unless the export's metrics show constant labels too. Inverted labels without recorded
metrics had the same exemption, and are withheld if all outputs are logits with an AUC below 0.4.

**Test.** `test_corrupt_labels_are_withheld_without_recorded_metrics` and
`test_loss_that_ignores_the_labels_needs_no_second_class` in
`tests/export/test_gate_comparability.py`.

**Notes.** The type of the output does not decide it: the unused output of two towers counts as a
logit.
