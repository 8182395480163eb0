# A retry trained twice after a job without steps

- **Found by** an independent model-run test of the clients. The second order below was found during the fix.
- **Showed as** a published retry of 2,100 samples, of which 100 were new.
- **Cause.** A job was compared with its warm start's job even if that had trained nothing. Before the night, such a job's
  files counted as an overlap, so the night counted as a window. After the night, its other `max_steps` hid the night's settings.
- **Fix.** A job with `max_steps = 0` stores the `TrainingWindow` of its warm start, and its successors are compared with that.
- **Rejected.** Ignoring its files would refuse a growing window two nights later.
- **Test.** `test_late_file_is_refused_after_a_job_without_steps` and the two tests after it in
  `tests/export/test_night_sequences.py`.
