# An agent that started during an input outage could not hand over its files

**Found by** a model's reading of the launch, and reproduced on real agents.

**Symptom.** S3 with the input was down, and three members restarted and then got SIGTERM. After 30 s the running spare
had no file, so the reported commit was lost. A spare that started during the outage could not take files either.

**Cause.** With dense features, `shardembed agent` read the input's schema before it opened its port or handled signals.

**Fix.** Only the workers need the schema. `WorkerLauncher` reads it and starts them, while the agent joins the job
as a starting host, as in an outage during the listing. An agent without workers no longer reads the input.

**Tests.** `test_agents_that_start_during_an_input_outage_hand_over_the_commit` in `tests/cluster/test_requests_at_launch.py`.
Two tests described an agent that had not joined. It now has a coordinator, so `/healthz` answers 200, and `stop` ends it with
75 instead of 4. Their former assertions moved to tests of an unreadable job file.

**Limit.** An agent that cannot read its job file still does not join.
