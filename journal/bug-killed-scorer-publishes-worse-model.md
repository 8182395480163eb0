# One killed scoring process let a worse model pass

**Found by** an independent model-run test of exports.

**Symptom.** After one SIGKILL, a log loss of 0.5495 replaced one of 0.4920.

**Cause.** The exit status was stored as a reason why the export cannot be scored. The gate then
used metrics of other data.

**Fix.** A scoring process without a result is started again, up to three times. Then the generation
fails, or the job if the process raised an exception, and no baseline is stored. Exhausted memory,
descriptors or disk space count as such a failure, and an export that was replaced meanwhile
restarts the generation.

**Test.** `test_failed_scoring_process_is_retried` and `test_job_does_not_start_without_the_scores`
in `tests/export/test_gate_comparability.py`, and `tests/cluster/test_gate_baseline.py`.

**Notes.** A host on which the process always fails now stops the job before training, unless the
gate is off.
