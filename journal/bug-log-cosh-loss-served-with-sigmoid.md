# Log-cosh with `logsigmoid` was served with a sigmoid

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** Durations were served as 1.0. 0.4.0 refused the job.

**Cause.** The label reached the gradient only through a logistic operation, which was taken for a
cross-entropy.

**Fix.** Far from the labels, the slope of both losses has two asymptotes. The label changes their ratio in a
cross-entropy, and only moves the step between them in a smooth absolute error, which is raw.

**Test.** `tests/models/test_output_types.py`.

**Notes.** Looking for the label in the argument of the sigmoid was rejected: a class-dependent margin has it
too.
