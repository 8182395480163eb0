# A restart before the first commit moves the deadline by a day (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With a time of day as `training.deadline`, the first start waited for a host and exited with 75. After a restart past
that time, `deadline_time` was 24 hours later.

**Cause.** Only commits stored the resolved time.

**Attempt, undone.** The first agent stored the time in the metadata store until the first commit (2f0dc73). The next
model-run test showed that a start that is refused, as for a missing warm start, then fixes the time too. The corrected job
was refused for good once that time had passed, even with new state directories. That is worse than the bug.
Deleting the record after a refusal was not tried.

**Test.** The expected failure in `tests/cluster/test_deadline_before_first_commit.py`.
