# A warm start loaded a parameter that was never trained

**Found by** an independent model-run review of recent changes. 0.4.0 had this too.

**Symptom.** The forward pass tied `first.weight = second.weight`. The next version tied them in its constructor, and its
warm start changed scores by 0.4.

**Cause.** The layout is that of the constructed module, so the export has the replaced parameter with its initial values.
The warm start took the first of the two names.

**Fix.** The stored layout lists these ties in `late_ties`, and a warm start follows them unless its model has the same tie.
They are no part of a model's identity, so the rollbacks of 0.4.0 still hold. A new tie of tensors with different values is
refused unless `warm_start.dense_tensors` is `"load"`, because an export of 0.4.0 does not show which one was trained.

**Test.** `tests/export/test_warm_start_ties.py`.

**Notes.** Refusing ties in the forward pass again would not help: its remedy, a tie in the constructor, is this trigger.

An export of 0.4.0 has only hashes of its code, but the replaced parameter has an optimizer state of zero. A changed model
that has a gradient for such a parameter is refused, if another one of that shape was trained. Loading that other one would
be a guess: a layer that the old model never used has the same state. The gradient is required because unused layers are common,
such as the template of `nn.TransformerEncoder`. SGD has no state, and a weight decay in the gradient fills it, so the
untrained values are still loaded there, which is an expected failure. They are also loaded if a zero-initialized layer hides the gradient.

**Cost.** One optional field in commits and exports. A new tie of two trained layers now needs `"load"`, and so does the
first use of a layer that the job of an earlier release never trained. The model check runs one more pass.
