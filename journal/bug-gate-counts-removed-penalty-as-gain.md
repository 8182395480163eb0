# A lower penalty of the model counted as a gain

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** With the coefficient in `model.kwargs` set to 0, a model with an 8% higher log loss was
published.

**Cause.** Each model computes its own penalty, so the same loss function is not the same objective.

**Fix.** If the model has additional outputs and [other code, `kwargs` or constants](bug-gate-withholds-better-model-with-penalty.md), the loss counts as changed, and
each label is judged too.

**Test.** `test_lower_penalty_of_the_model_does_not_hide_a_worse_model` in `tests/export/test_gate_inputs.py`.

**Notes.** Such a night is judged more strictly, like one with a new loss. A model without additional outputs
is not.
