# The calibration ended a valid job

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
