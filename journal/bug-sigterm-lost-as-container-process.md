# An agent that was process 1 ignored SIGTERM during an outage at its launch

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** an agent that trained after the outage, in a PID namespace like that of the Kubernetes example.
- **Cause.** An agent without commit files unblocked the signal and relied on its default action, which process 1 does not have.
- **Fix.** The signal stays blocked. A thread exits with status 75 once it is pending, also while a request blocks the main thread.
- **Test.** `test_sigterm_ends_the_first_process_of_a_container`.
