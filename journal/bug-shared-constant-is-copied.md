# Each instance copied a module-level constant

**Found by** an independent model-run test of [shared layers](bug-module-level-layer-refused.md). No release had this bug.

**Symptom.** A process with a non-persistent buffer of 512 MiB peaked at 2,166 MiB instead of 629 MiB.

**Cause.** Each call of the factory got a clone of every shared tensor.

**Fix.** Only the tensors of the `state_dict` are cloned. A model that overrides `eval` still pays for the others, since
that method may write to them.

**Test.** `test_instances_do_not_copy_a_module_level_constant` in `tests/models/test_shared_layers.py`.
