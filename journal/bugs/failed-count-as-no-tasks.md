# An exception in a count kernel meant "no tasks"

**Found by** a model-run review of the design of 0.5.0. No released count kernel is known to raise.

**Symptom.** With a count kernel whose allocation fails, the engine finished the node without running a task, and continued the step.

**Cause.** Numba's C wrapper returns 0 after an exception, which is also a valid count.

**Fix.** The scheduler calls count kernels in Numba's own convention, which returns a status. The worker that claims such a node fails.
Returning the count plus 1 would depend on every kernel.

**Cost.** One comparison per task.

**Test.** `test_error_of_a_count_kernel_does_not_finish_its_node` in `tests/engine/test_scheduler.py`.
