# The scoring graph wrote a `.data` assignment into the base of a view

Found by an independent model-run test of 0.5.0.

**Symptom.** After `clipped = dense[:, :1]; clipped.data = clipped.data.clamp(-1, 1)`, the graph had clipped `dense` too (0.011 instead of 0.994).

**Cause.** The assignment was recorded as a copy into the old storage. PyTorch gives the tensor the storage of the value instead.

**Fix.** The recorder notes which nodes would have other values after the copy, or after a later write to either storage. If the pass reads one,
it is traced again with the real assignment. Always doing so would have changed the hashes of models that were right.

**Cost.** A second trace for such models.

**Test.** `test_data_assignment_changes_only_that_tensor` in `tests/models/test_value_escapes.py`.

## `export-serving` refused any use of `.data`

**Found by** an independent model-run test of this fix. 0.5.0 has it too.

**Symptom.** "We found a fake tensor in the exported program constant's list", for `lifted_tensor_0`.

**Cause.** `tensor.data` calls no operator, so `torch.export` takes its result for a constant. It cannot record an assignment either.

**Fix.** During the export, a read is a `detach`, and the calls after an assignment receive the assigned value (`export/serving/data_accesses.py`).
Replacing only the reads would have dropped the assignments that the failure had refused so far.

**Test.** `test_serving_has_the_effects_of_data_accesses`. It replaces the case of `test_serving_refuses_what_its_program_lacks` that expected this failure.
