# One killed scoring process withheld a good model for good

**Found by** an independent model-run test of models and scoring.

**Symptom.** The job trained to its end and exited with status 3, and so did each rerun.

**Cause.** That of [the opposite result](bug-killed-scorer-publishes-worse-model.md): the commits
stored the kill as a property of the export.

**Fix.** The process is started again, and its failure is never stored.

**Test.** `test_failed_scoring_process_is_retried` and `test_job_does_not_start_without_the_scores`
in `tests/export/test_gate_comparability.py`, and `tests/cluster/test_gate_baseline.py`.
