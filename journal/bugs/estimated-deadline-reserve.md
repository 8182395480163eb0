# The time to stop for a deadline was estimated

**Common cause.** The stop time came from recent step rates, in which isolated and periodic stalls begin alike. It was
not stored before the first commit, and some waits ignored it.

**Current rule.** `training.deadline_reserve_seconds` is required, so the stop time is a function of the job file. The
run records its deadline, which also ends waits for input and for silent hosts. See
[deadline-reserve.md](../design/deadline-reserve.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="input-outage-defeats-deadline"></a>

## An outage of the training input defeated `stop_at_deadline`

**Found by** an independent model-run test of the core.

**Symptom.** `data.train` hung or replied with 503 from 25 s before the deadline. Nothing was exported, and the agents
exited with 75 at the wait timeout.

**Cause.** Members agree on a stop within a step, which needs samples. Each later generation also waited for one step.

**Fix.** The deadline interrupts a wait for samples, like `stop`. A generation that restores a trained model when the
deadline is due commits it without a step. With only these changes, one of two runs with 503 published 19 s late. So
that generation also skips the back-off of up to 10 s, and learns of the deadline before it starts.

**Test.** `test_deadline_publishes_the_model_during_an_input_outage` in `tests/cluster/test_stalled_stop.py`.

**Limit.** A job without any step still waits for its input.

<a id="large-row-groups-miss-deadline"></a>

## A job with large row groups missed its deadline

**Found by** an independent model-run test of the cluster's fixes.

**Symptom.** With row groups of 120 steps and S3 at 3 Mbit/s, the model was published 2 s late in some runs.

**Cause.** The [amortized reserve](#two-stalls-trigger-deadline) covers only the steady rate. The evaluation also waits for
its first row group, and probably shares the link with the training read that is in flight at the stop.

**Fix.** The reserve adds twice the generation's second slowest step, at most the evaluation's time again.

**Cost.** A field in the heartbeat. A job with two slow steps stops that much earlier.

**Test.** `test_reserve_includes_the_initial_waits_for_row_groups` in `tests/cluster/test_deadline_reserve.py`.

<a id="restart-before-first-commit-moves-deadline"></a>

## A restart before the first commit moves the deadline by a day (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With a time of day as `training.deadline`, the first start waited for a host and exited with 75. After a restart past
that time, `deadline_time` was 24 hours later.

**Cause.** Only commits stored the resolved time.

**Attempt, undone.** The first agent stored the time in the metadata store until the first commit (2f0dc73). The next
model-run test showed that a start that is refused, as for a missing warm start, then fixes the time too. The corrected job
was refused for good once that time had passed, even with new state directories. That is worse than the bug.
Deleting the record after a refusal was not tried.

**Test.** The expected failure in `tests/cluster/test_deadline_before_first_commit.py`.

<a id="short-stall-triggers-deadline"></a>

## One stalled step ended training long before the deadline

**Found by** an independent model-run test of the control plane.

**Symptom.** After an input outage of 45 s, training stopped 1,742 s before its deadline and published step 493 of 1,000,000.

**Cause.** The reserve for the final evaluation used the mean rate of 32 steps, which included the stalled one.

**Fix.** Heartbeats carry a second rate, which [omits isolated stalls](#two-stalls-trigger-deadline).

**Failed attempt.** The median step omitted the waits for row groups. The next test published an input-bound job 17 s late.

**Test.** `tests/cluster/test_deadline_reserve.py`.

<a id="silent-host-awaited-past-deadline"></a>

## The wait for a silent host ignored the deadline

**Found by** a model that read the project's records and the coordinator's rules.

**Symptom.** The rule kept a generation for up to half the progress timeout, however near
`training.deadline` was. This was shown on the rule, not on a cluster.

**Cause.** It weighed only the cost of a replay.

**Fix.** With `stop_at_deadline`, the wait ends when only the time for a recovery is left before training
must stop.

**Test.** `test_silent_host_is_not_awaited_past_the_deadline` in
`tests/cluster/test_blocked_progress.py`.

<a id="slow-input-misses-deadline"></a>

## An input-bound job missed its deadline

**Found by** an independent model-run test of the control plane.

**Symptom.** The model was published 17 s late. No release had this bug.

**Cause.** The median step omits the periodic waits for row groups.

**Fix.** The reserve [counts periodic waits](#two-stalls-trigger-deadline).

**Test.** The periodic cases in `tests/cluster/test_deadline_reserve.py`.

<a id="two-stalls-trigger-deadline"></a>

## Two stalls ended training long before the deadline

**Found by** a model's reading of the [fix for one stall](#short-stall-triggers-deadline), and reproduced with a real agent.

**Symptom.** After two input stalls of 21 s, 525 steps apart, the job stopped with 834 s left. The rule of 0.4.0 needs only one stall.

**Cause.** A second stall within 1,024 steps counted as periodic, and then as if it occurred every 32 steps.

**Fix.** `StepTimeEstimator` divides waits by the steps that they span. It takes the largest of these mean step times:

- That of the generation, with the slowest step clamped to the second slowest. It covers waits of any period.
- That of each window of the last 32 to 1,024 steps, with the two slowest clamped to the third. It covers a new slowdown.

**Limits.** Waits that begin late in a generation count in full only from the third. Two stalls in a generation's first steps,
or three in close succession, look like a slow input and can still end training early, since a late model is worse.

**Cost.** 0.1 ms per heartbeat.

**Test.** `tests/cluster/test_deadline_reserve.py`, with expected failures for the limits.
