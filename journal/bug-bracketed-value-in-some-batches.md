# A bracketed value in only some batches crashed the decoder

**Found by** an independent model-run test of the input.

**Symptom.** `train` exited with "Resize: negative capacity", and a `predict` worker died.

**Cause.** That of [the empty bag](bug-printed-list-scored-as-empty-bag.md): offsets were read with the
wrong width.

**Fix.** The same.

**Test.** `test_bracketed_value_in_one_batch_does_not_affect_another` in
`tests/data/test_mixed_layouts.py`.
