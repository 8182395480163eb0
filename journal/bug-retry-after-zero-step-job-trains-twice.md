# A retry trains twice after a job without steps (open)

- **Found by** an independent model-run test of the clients.
- **Showed as** a published retry of 2,100 samples, of which 100 were new.
- **Cause.** The files of the job without steps count as an overlap, so the night counts as a window.
- **Not fixed,** for lack of time.
- **Test.** `test_late_file_is_refused_after_a_job_without_steps`, which is expected to fail.
