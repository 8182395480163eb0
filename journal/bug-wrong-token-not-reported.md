# A wrong token was never named

**Found by** an independent model-run test of the services. An agent with another token showed "waiting (a
coordinator)" and exited with status 75 at the wait timeout, so a service manager restarted it.

**Cause.** The heartbeat loop discarded the message of every failed call.

**Fix.** The status names the refusal at once, and the agent [exits with status
2](bug-second-run-with-other-token.md) if the job is running.

**Test.** `test_second_run_with_another_token_or_release_is_refused` in `tests/cluster/test_host_exclusions.py`.
