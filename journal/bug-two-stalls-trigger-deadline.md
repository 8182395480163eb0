# Two stalls ended training long before the deadline

**Found by** a model's reading of the [fix for one stall](bug-short-stall-triggers-deadline.md), and reproduced with a real agent.

**Symptom.** After two input stalls of 21 s, 525 steps apart, the job stopped with 834 s left. The rule of 0.4.0 needs only one stall.

**Cause.** A second stall within 1,024 steps counted as periodic, and then as if it occurred every 32 steps.

**Fix.** `StepTimeEstimator` divides waits by the steps that they span. It takes the largest of these mean step times:

- That of the generation, with the slowest step clamped to the second slowest. It covers waits of any period.
- That of each window of the last 32 to 1,024 steps, with the two slowest clamped to the third. It covers a new slowdown.

**Limits.** Waits that begin late in a generation count in full only from the third. Two stalls in a generation's first steps,
or three in close succession, look like a slow input and can still end training early, since a late model is worse.

**Cost.** 0.1 ms per heartbeat.

**Test.** `tests/cluster/test_deadline_reserve.py`, with expected failures for the limits.
