# A count that all fixed inputs shared became a constant

Found by an independent model-run test of 0.5.0.

**Symptom.** A model with `for scene in scenes.unique()` trained and was published, and `predict` refused any input with two scenes.

**Cause.** The coverage check took a size that was equal on all fixed inputs for a constant. They had only one scene.

**Fix.** The graph is replayed twice more: with other arguments for each operator whose output size depends on values, and with each
integer that Python reads incremented. A size that then changes is unknown, and its guard refuses the model before training. Wider dense
values alone would miss `(x > 5000).unique()`. Distrusting every size after such an operator would refuse `x[mask].chunk(2, -1)`.

**Cost.** Two replays for each graph with a constant size in a guard.

**Test.** `test_count_that_all_fixed_inputs_share_is_no_constant` in `tests/models/test_value_escapes.py`.
