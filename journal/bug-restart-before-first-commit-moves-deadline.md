# A restart before the first commit moved the deadline by a day

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With a time of day as `training.deadline`, the first start waited for a host and exited with 75. After a restart past
that time, `deadline_time` was 24 hours later.

**Cause.** Only commits stored the resolved time.

**Fix.** While the job has no commit, the first agent that has prepared it stores the time in the metadata store, and the others
take it from there. The key has the job's fingerprint, so a start with other input or settings gets its own time.
A start that fails earlier, as for missing input, stores none.

**Cost.** With `stop_at_deadline`, such a late restart is now refused with 2, as with a date and time.

**Test.** `tests/cluster/test_deadline_before_first_commit.py`.
