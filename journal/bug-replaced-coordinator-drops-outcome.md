# A replaced coordinator ignored the job's outcome

**Found by** an independent model-run test of the core.

**Symptom.** The coordinator froze, and `stop` ended the job. When it continued, its agent sometimes waited for a coordinator
instead of exiting.

**Cause.** An agent ignores the stored outcome while its own coordinator stores or serves one, since that coordinator ends the
agent afterward. A fenced coordinator does not. `Membership` delivered the stored outcome only once.

**Fix.** `Membership` repeats the delivery until the agent ends, as heartbeat replies do.

**Test.** `tests/cluster/test_outcome_redelivery.py`.
