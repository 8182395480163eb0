# Each instance copies a module-level constant (open)

**Found by** an independent model-run test of [shared layers](bug-module-level-layer-refused.md). Release 0.4.0 makes no copies.

**Symptom.** A process with a non-persistent buffer of 512 MiB peaked at 2,166 MiB instead of 629 MiB.

**Cause.** Each call of the factory gets a clone of every shared tensor.

**Reverted attempt.** Cloning only the tensors of the `state_dict` restored 631 MiB. The next test found that a factory which
fills such a buffer then changed the scores of a model that was already loaded. The cost stays, since a wrong result is worse.

**Tests.** In `tests/models/test_shared_layers.py`, `test_instances_do_not_copy_a_module_level_constant` is expected to fail.
`test_factory_that_fills_a_shared_buffer_changes_no_other_instance` fails with the attempt.
