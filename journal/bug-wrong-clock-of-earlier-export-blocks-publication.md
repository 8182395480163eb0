# An export with a fast clock withheld its own successor

**Found by** an independent model-run test of recovery.

**Symptom.** The successor exited with 3.

**Cause.** Jobs were ordered by their start times alone.

**Fix.** A job is [ordered after](publication.md#the-order-of-jobs) its warm start and the model that its
output had at its start.

**Test.** `test_job_replaces_the_model_of_an_earlier_job_with_a_fast_clock` in
`tests/export/test_model_order.py`.
