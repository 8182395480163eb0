# `train` restarted an agent that could not start, without end

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The only agent was killed after the input had been deleted. `train` showed "training" and ignored
`--wait-timeout`. `status` said that no agent had reported, and nothing printed the agents' error.

**Cause.** After training had begun, the launcher discarded the outcome of an agent that ends only itself. The wait timeout
was left to the agents, and each restart reset it.

**Fix.** `AgentFailures` keeps each exit until that host works again. While the job waits or has no status, the launcher shows
and stores the cause. It ends the run when an agent exits with an error and the job has not worked for the wait timeout.
It also ends it after 5 exits of one agent, kills included, if the job has reached no new step in that time.

Ending at the first failed restart was rejected: a mount may return, and the other hosts may continue without that agent.

**Test.** `tests/launcher/test_agent_failures.py` and `tests/cluster/test_launcher_waits.py`.
