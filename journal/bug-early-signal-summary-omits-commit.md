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

An emptied metadata store has [its own fix](bug-early-stop-lowers-reported-commit.md).

**Limit.** The step is still null if only `commit.url` records the commit. No fix was built: the head there may be another job's,
which only a generation checks, and a signal must not wait for a URL that hangs.

**Test.** `tests/cluster/test_signal_summary.py`, with an expected failure for the limit.
