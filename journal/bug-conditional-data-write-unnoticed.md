# A conditional in-place write to `weight.data` was not noticed

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** With `if norm > limit: weight.data *= limit / norm`, `train` failed after its last step with
status 1, and `reference` exited with 0.

**Cause.** The statement changes neither the address nor the version of the parameter, and the fixed
micro-batches did not reach it.

**Fix.** Each training and evaluation micro-batch of a `model.factory` hashes the parameters before and
after, and a difference ends the job with status 2 and the name.

**Test.** `test_assignment_in_a_branch_that_the_check_misses_ends_training` in
`tests/models/test_model_state.py`.

**Cost.** Two more reads of the dense parameters per micro-batch. `predict` of a loaded model does not
check.
