# `stop` during the final evaluation published the model

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The export began 24 s after `stop`, which then printed "The job has stopped" and exited with
0.

**Cause.** The coordinator ignored a request in the phases `evaluating` and `exporting`, and `stop` did
not look at the outcome.

**Fix.** A request ends these phases, and the check just before the publication reads it too. After that
check the job finishes, and `stop` exits with 1 and says so. It does the same for a job that fails
meanwhile.

**Test.** `test_stop_after_the_last_step_publishes_nothing` and
`test_stop_reports_a_job_that_reached_its_own_end` in `tests/cluster/test_run_outcomes.py`.

**Notes.** An abort alone, as for SIGTERM, would report "stopped" for a job that has just replaced
`model.json`.
