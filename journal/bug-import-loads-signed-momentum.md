# `import-torchrec` loaded Adam's moment as Adagrad state

**Found by** an independent model-run test of exports.

**Symptom.** A warm start from the import ended with NaN, from the square root of a negative
accumulator.

**Cause.** TorchRec's fused optimizers all call their first state `momentum1`.

**Fix.** It is loaded only if there is no `momentum2` and no negative value. Otherwise the state starts
at zero, which is reported.

**Test.** `test_moments_of_other_optimizers_are_no_adagrad_state` in `tests/export/test_torchrec.py`.

**Notes.** The state is read once more for this check.
