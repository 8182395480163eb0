# Values reached a model's Python code as strings, and as the length of a list

**Found by** an independent model-run test of models and serving. Release 0.5.0 has both.

## A layer selected by `str(value)`

**Symptom.** With `self.towers[str(scene)]`, evaluation and `predict` used the tower of scene 0 for all scenes: the AUC was 0.56 instead of 1.0. With a fallback key,
a compiled job trained only that tower.

**Cause.** `repr` and `format` of a tensor or a traced number recorded no guard, so that messages could have them.

**Fix.** They are conversions like `int`, unless the source shows that only a message gets the string: it is created within `raise`, `assert` or a call such as
`print` whose result is discarded, or is assigned to a local variable that has only such uses.

| Option | Why it lost |
|---|---|
| A subclass of `str` that guards its uses | `f"tower_{scene}"` returns a plain string |
| Trace again with another text, and compare | With a fallback, every text but the real keys takes one path |

**Test.** `tests/models/test_eager_models.py`.

**Cost.** A model that stores such a string, as in a list of messages, is refused unless it is eager. A function of the user that is named like `log_x` or `check_x`
is trusted not to select a path by it.

## A loop over `unique()`

**Symptom.** The job trained and published a model that refused every request with two scenes.

**Cause.** The length of a returned list counted as a size, and all fixed inputs had one scene.

**Fix and test.** The length of `tolist`, `unbind` or `split` along the rows of a selection depends on values, so the model is refused before training. The test is in the same file.
