# Each instance copies a module-level constant

**Found by** an independent model-run test of [shared layers](bug-module-level-layer-refused.md). Release 0.4.0 makes no copies.

**Symptom.** A process with a non-persistent buffer of 512 MiB peaked at 2,166 MiB instead of 629 MiB.

**Cause.** Each call of the factory gets a clone of every shared tensor.

**Reverted attempt.** Cloning only the tensors of the `state_dict` restored 631 MiB. The next test found that a factory which
fills such a buffer then changed the scores of a model that was already loaded.

**Fix.** A tensor of 4 MiB or more is written once to a file in memory, and each instance maps that copy-on-write. A process then has
the original and one copy, for any number of instances. `torch._lazy_clone` was not used: `numpy()` and `data_ptr()`, which the
model check calls, count as writes.

**Tests.** `test_instances_share_the_unwritten_pages_of_a_large_module_level_tensor` and
`test_factory_that_fills_a_shared_buffer_changes_no_other_instance`, in `tests/models/test_shared_layers.py`.
