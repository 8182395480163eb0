# The summary after an early signal had no commit

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `train` or `agent` resumed a job and got a signal in its first seconds. Its summary had a null
`committed_step` and 0 `committed_samples`, although the job had commits. None was lost.

**Cause.** An agent that leaves without the coordinator's outcome builds its own summary. It used only
`confirmed_head`, which is unset until the agent's first generation.

**Fix.** It falls back to the reported head that it read from the metadata store at its start. If its status has a later
commit, from its event log or the coordinator, it reports that step and digest.

**Rejected.** The head on the disk: it is stored before it may be reported, and a read would block the main loop on a frozen disk.

**Cost.** The status lacks the commit's sample count, so `committed_samples` is then null.

**Not covered.** By reading, the step is still null if only `commit.url` records the commit, or if a coordinator ends
the run before its first generation and the metadata store was emptied.

**Test.** `tests/cluster/test_signal_summary.py`.
