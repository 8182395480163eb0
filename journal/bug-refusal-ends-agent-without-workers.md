# The refusal of a host with other settings ends agents without workers (open)

**Found by** reading, during [the fix for such hosts](bug-other-settings-end-job-at-commit-url.md).

**Symptom.** A job with `commit.url` had one member and an agent with `--workers 0`. While the member was paused, a new
agent with another seed was elected and refused. The agent without workers exited with status 2 and that message. The
member finished with the reference's digest. No file is deleted, but a job that needs that agent's files waits for its restart.

**Cause.** A refusal applies to the agents with its fingerprints. An agent without workers has none, so it takes every
refusal for its own.

**Not fixed.** We considered comparing the outcome's `settings_hash`, which needs no workers. It lacks the input and the
model code, and it covers `--output`, which such an agent need not have. If all hosts were restarted with wrong
settings, that agent could then wait for 30 minutes instead of exiting with the error, as it does in 0.4.0.

**Test.** `test_refusal_of_other_settings_does_not_end_an_agent_without_workers` in
`tests/cluster/test_refusal_scope.py`, which is expected to fail.
