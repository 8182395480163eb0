# SIGTERM to a spare ended the job of absent members

**Found by** a model's reading of the exit rules, and then reproduced with two agents.

**Symptom.** A spare was elected while the member did not reach etcd, and got SIGTERM. It stored "All hosts
received a signal". The member read that, exited with 75 and discarded its uncommitted steps.

**Cause.** A coordinator knows only the agents that have a lease or send it heartbeats.

**Fix.** An agent with workers and without a signal disproves that outcome, so it deletes it and continues. A
supervisor's restart would have had the same effect, but without the steps.

**Test.** `tests/cluster/test_signal_to_a_spare.py`.

**Notes.** Probing the members first, as for `stop`, was rejected: the spare cannot wait beyond its notice.
Until the member returns, `status` shows a stopped job.
