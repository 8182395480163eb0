# `stop` reported no commit for a job at `commit.url`

Found by an independent model-run test of 0.5.0.

**Symptom.** `train` resumed a job in a new state directory. A `stop` before its first generation printed "No step is committed".

**Cause.** Only a generation read the head at the URL, and `stop` took an unknown step for none.

**Fix.** The launcher of a directory without commit files reads that head, and stores its step in the status of a stopped run. If the run has not
reached the URL, `stop` says so.

**Cost.** One listing and one small read at such a launch.

**Test.** `test_stop_before_the_first_generation_reports_the_commit_at_the_url`.
