# `report` listed a fault between two finished runs

**Found by** an independent model-run test of the operator's tools. 0.4.0 has the bug.

**Symptom.** A finished job was continued with more epochs. The page listed "all agents ended without an event".

**Cause.** `get_interruptions` took two starts without a pause between them for a crash, and ignored `job_finished`.

**Fix.** No pause is inferred if the job finished between the starts.

**Test.** `test_continuation_of_a_finished_job_is_no_interruption` in `tests/cli/test_report.py`.
