# An outage of the training input defeated `stop_at_deadline`

**Found by** an independent model-run test of the core.

**Symptom.** `data.train` hung or replied with 503 from 25 s before the deadline. Nothing was exported, and the agents
exited with 75 at the wait timeout.

**Cause.** Members agree on a stop within a step, which needs samples. Each later generation also waited for one step.

**Fix.** The deadline interrupts a wait for samples, like `stop`. A generation that restores a trained model when the
deadline is due commits it without a step. With only these changes, one of two runs with 503 published 19 s late. So
that generation also skips the back-off of up to 10 s, and learns of the deadline before it starts.

**Test.** `test_deadline_publishes_the_model_during_an_input_outage` in `tests/cluster/test_stalled_stop.py`.

**Limit.** A job without any step still waits for its input.
