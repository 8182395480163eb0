# `train` deadlocked on a large outcome

**Found by** an independent model-run test of the control plane.

**Symptom.** A model exception of 400,000 characters gave no message and no exit.

**Cause.** The agent blocked in `sendall` on its socket, which the launcher read only after the agent
had exited.

**Fix.** The outcome is written to a memory file, which has no such limit.

**Test.** `test_error_that_exceeds_a_socket_buffer_is_reported` in
`tests/cluster/test_train_reporting.py`.
