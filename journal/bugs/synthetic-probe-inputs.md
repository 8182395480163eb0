# Checks ran user code on invalid inputs

**Common cause.** The model check and the calibration ran the user's code on synthetic lengths, labels and replaced
numbers, for which it was not written. Its exceptions, exits and loops ended valid jobs.

**Current rule.** Tracing replaces the probes of constants, and a loss that rejects the fixed labels is checked on
training samples. A model that rejects the calibration's lengths gets an estimated time. See
[model-identity.md](../design/model-identity.md) and
[serving-safety.md](../design/serving-safety.md#the-labels-of-the-model-check).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="aligned-sequences-refused"></a>

## The model check refused aligned sequences

**Found by** an independent model-run test of the exports.

**Symptom.** A model that joins items with their categories got status 2.

**Cause.** The fixed micro-batches drew each feature's lengths independently.

**Fix.** After an exception, the check retries with equal lengths, and then with full sequences.
Accepted models keep their inputs, and so their fingerprints.

**Test.** `test_model_that_needs_aligned_or_full_sequences_trains_and_scores` in
`tests/models/test_model_state.py`.

<a id="calibration-exceeds-sequence-length"></a>

## The calibration ended a valid job

**Found by** an independent model-run test of training and the planner.

**Symptom.** A model with a position table per feature raised IndexError at "step 0", from 10 million
lookups on.

**Cause.** The timed micro-batch divides a table's lookups equally among its features, and an exception
on it was fatal.

**Fix.** The planner then uses its estimate of the model's time. Rates per feature would not end this:
the mean lengths of aligned sequences are rounded separately.

**Test.** `test_model_that_refuses_the_timed_lengths_has_no_measured_time` in
`tests/calibration/test_kernel_times.py`.

**Cost.** Such a job's first plan rests on the estimate.

<a id="exit-in-remaining-probes"></a>

## `sys.exit` in three more probes ends the job

**Found by** a model's review of the first fix for `sys.exit` in probes.

**Cause.** The attempt with placeholders, the search for a length pattern and the draw recorder caught only `InvalidJobError`.

**Fix.** They treat `SystemExit` as any other exception of the model.

**Test.** The two `test_exit_*` tests in `tests/export/test_caller_modules.py`. The attempt with placeholders has none.

<a id="interrupted-probe-leaks-state"></a>

## An interrupted probe leaks global state (partly open)

**Found by** an independent model-run test of the fixes for 0.4.1. 0.4.0 trains the job.

**Symptom.** A forward pass set the default dtype, clamped outliers in a branch, and reset the dtype without `finally`.
The job exited with 2, for a mismatch of Double and Float.

**Cause.** The [probe with extreme values](constants-by-inspection.md#null-constant) raises `DivergenceError` in a new branch, which skips the reset.

**Fix.** `count_instructions` restores the default dtype, also for the probes that replace numbers.

**Test.** `test_interrupted_probe_restores_the_default_dtype` in `tests/models/test_missing_constants.py`.

**Open.** Other global state, such as a module variable or another PyTorch setting, is not restored:
`test_interrupted_probe_restores_a_module_variable` is expected to fail. Without the interruption, the probe would run the
user's guards and long loops. Without the probe, a load would accept a changed cap and give other scores.

<a id="loss-check-hangs-in-loop"></a>

## The check of the loss never ended

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** With its ratio set to 0, the loop `while edge < 3600: edge *= RATIO` ran forever. Setting `DEBUG`
to 1 ran that branch. No release had this bug.

**Cause.** The user's code ran unrestricted on values that it was not written for.

**Fix.** `models/replaced_numbers.py` counts the instructions of the user's code with the real values. With
replaced ones, it stops the code at any other instruction, which decides nothing, or at ten times the count,
which makes the number a constant.

**Test.** `test_replaced_number_reaches_no_other_branch_and_no_endless_loop` in
`tests/models/test_object_inspection.py`.

**Notes.** Comparing every number would refuse a loss that logs a rank, and watching PyTorch's arguments
misses a derived number.

**Cost.** The instructions that are reached still run with the replaced value, and libraries are not traced.

<a id="loss-for-positive-labels-refused"></a>

## A `LogNormal` or `Weibull` loss was refused

**Found by** an independent model-run test of the clients, as a lead that a test then reproduced. 0.4.0 has it too.

**Symptom.** Status 2, with an error about the label 0, although all labels are positive.

**Cause.** The fixed micro-batches of the model check have the labels 0 and 1.

**Failed attempt.** The check retried with the labels 0.25 and 0.75. That
[gave other outputs the wrong type](inferred-output-types.md#smoothed-labels-remove-sigmoid), which is worse than a refusal, so it was reverted.

**Fix.** After a support error of `torch.distributions`, the check replaces 0 by 0.01 in one label, then in two, until the loss accepts them.
All other labels keep 0 and 1. The output types are inferred as if the loss clamped that label, except that it cannot become a logit.
A job that passed the check before never reaches the retry.

**Test.** `test_loss_that_rejects_the_label_zero_trains` and the tests after it, in `tests/export/test_regression.py`.

**Open.** A support that excludes 0.01 (a strict expected failure), an exception of the loss's own, and more than two such labels.
`probe_loss` still passes the label 0, so the export has no loss values, and the gate identifies such a loss only by its code.

<a id="nan-guard-exits-in-probe"></a>

## A probe triggered a guard that calls `sys.exit`

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** The job ended before training.

**Cause.** The probes tolerated exceptions, but not `SystemExit`.

**Fix.** The probes of the loss, of constants, of other weights and of replaced numbers treat it as rejected arguments.

**Test.** `test_loss_that_exits_on_extreme_outputs_trains` in `tests/export/test_caller_modules.py`, and
`test_model_that_exits_on_extreme_inputs_trains_and_scores` in `tests/models/test_constant_identity.py`.

<a id="time-limit-in-forward-ends-check"></a>

## The check triggered the model's time limit

**Found by** an independent model-run review of the fixes.

**Symptom.** With its start time set to 0, the model called `sys.exit`. No release had this bug.

**Cause.** The user's code ran unrestricted on the replaced value.

**Fix.** It is [stopped before any other branch](#loss-check-hangs-in-loop).

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.
