# A retry with one late file trained the day twice

**Found by** an independent model-run test of the exports.

**Symptom.** It started from its own result, and exited with 0.

**Cause.** One hash covered all files, so any difference made a new job.

**Fix.** The provenance has a hash of the settings and 8 bytes per file. A job with the settings and all files
of its warm start's job is refused. Chains that repeat their files by design, such as
[sliding windows and growing directories](bug-sliding-window-refused-after-missing-day.md), pass.
Exports of 0.4.0 lack these hashes.

**Test.** `test_retry_with_a_late_file_is_refused` in `tests/export/test_model_order.py`.
