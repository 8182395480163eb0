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
A model that removes or reverses the tie of an export of 0.4.0 still loads the untrained values, which is an expected failure
there. That export equals one with two trained parameters, and the old code is not available to a warm start.

**Cost.** One optional field in commits and exports. A new tie of two trained layers now needs `"load"`.
