# A retry took a partial export for its result

**Found by** an independent model-run test of the operator's tools.

**Symptom.** It exited with 0, and step 350 of 10,000 stayed published.

**Cause.** An exported commit has the training hash of its job.

**Fix.** The lineage records the step of an exported commit. Below the job's last step, the retry is refused
with both remedies.

**Test.** `test_retry_does_not_take_a_partial_export_for_its_result` in `tests/export/test_model_order.py`.
