# `stop` was refused for a finished job that had been restarted with more steps

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** "has no running agent" while `status` showed an agent that waited for its input. The agent then trained.
- **Cause.** Such an agent has a record of its wait, but is not a member yet.
- **Fix.** `stop_job` counts both.
- **Test.** `test_stop_applies_to_a_finished_job_with_more_steps`.
