# The scoring graph wrote `view.data = value` to the base

**Found by** an independent model-run test of models and serving. Release 0.5.0 has it.

**Symptom.** A model clipped a view of `dense` that way, and also read `dense`. It trained correctly, and scored 0.011 instead of 0.994.

**Cause.** The assignment was recorded as `copy_` into the old storage. The fixed inputs are not clipped, so the comparison with the code saw no difference.

**Fix.** In a scoring graph the tensor becomes an alias of the value, as in PyTorch. The training graph is only hashed, and keeps the write, so that a moving
average of that form resumes from 0.5.0.

**Test.** `test_traced_expression_has_the_scores_of_eager_execution` in `tests/models/test_eager_models.py`.

**Cost.** A model with such an assignment in evaluation mode has another scoring graph than in 0.5.0.
