# A new loss judged itself

**Found by** an independent model-run test of models and scoring.

**Symptom.** A night that changed only `model.loss`, to one with a wrong sign, published an AUC of
0.21 over 0.79.

**Cause.** Step 0 stood for the export, and that path never compared the losses. The new model was
better by the wrong loss.

**Fix.** The baseline records whether the loss has changed, on every path: by its name, its own
modules, and its values on fixed outputs, which each export's provenance stores for a constant that
the loss reads from a file. A changed loss is also judged by each label's log loss, or by its AUC if
the export was worse than a constant.

**Test.** `test_new_loss_does_not_judge_itself`, `test_edited_weighted_loss_is_judged_by_the_auc`
and `test_changed_constant_of_the_loss_is_a_changed_loss` in
`tests/export/test_gate_comparability.py`.

**Notes.** A new class weight raises the log loss, so that night needs a higher limit. Judging every
night by the AUC too was rejected: that of a masked task is arbitrary where it is not trained.
Exports before 0.4.1 have no values of the loss, so only their sources are compared. The baseline
has two new fields and the provenance one, all with defaults.
