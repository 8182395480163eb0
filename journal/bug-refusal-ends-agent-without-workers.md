# The refusal of a host with other settings ended agents without workers

**Found by** reading, during [the fix for such hosts](bug-other-settings-end-job-at-commit-url.md).

**Symptom.** A job with `commit.url` had one member and an agent with `--workers 0`. While the member was paused, a new
agent with another seed was elected and refused. The agent without workers exited with status 2 and that message. The
member finished with the reference's digest. No file is deleted, but a job that needs that agent's files waits for its restart.

**Cause.** A refusal applies to the agents with its fingerprints. An agent without workers had none, so it took every
refusal for its own.

**Fix.** A refusal also names a hash of the job file's arithmetic settings, which such an agent compares with its own. Once
it has seen the job train, it takes no refusal for its own. If all hosts are restarted with wrong settings, it still exits with 2.

**Limit.** Before it has seen training, it also exits if a host with the same settings is refused for its input, model code
or warm start. Without workers it cannot tell that host from a restart of the whole job.

**Tests.** The tests of an agent without workers in `tests/cluster/test_refusal_scope.py`, with an expected failure for the limit.
