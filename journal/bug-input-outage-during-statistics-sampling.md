# An outage during the planner's sampling blocked the job

**Found by** an independent model-run test of the input.

**Symptom.** After 8 s of HTTP 503, the job sent no further request and exited with 75 at the wait
timeout.

**Cause.** The coordinator kept the failed future of `collect_statistics`, and raised its error in every
generation.

**Fix.** A generation that finds a failed future starts another one.

**Test.** `tests/cluster/test_input_outages.py`.
