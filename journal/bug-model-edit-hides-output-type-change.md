# An edit of the model class disabled the check of output types

**Found by** an independent model-run test of nightly sequences.

**Symptom.** A night changed a dropout rate and lacked `model.raw_outputs`. It published probabilities instead of raw scores.

**Cause.** `has_same_loss_code` compares whole modules, and the model shared one with the loss.

**Fix.** If the export has `model.raw_outputs`, equal values of `LossProbe` identify the same loss too. Without that
setting, another inferred type shows a change of the loss that the probe has missed.

**Test.** `test_edit_outside_the_loss_does_not_change_the_type` in `tests/export/test_warm_start_output_types.py`.

**Notes.** An export of 0.4.0 has no such values, nor has a loss that rejects the probe. An equal `model.loss` setting then
identifies the loss.

**Cost.** Without those values, a night that rewrites the loss under its old name and drops the setting on purpose cannot be
distinguished from the mistake. It is refused until it states the new types, which one night suffices for.
