# A test run at the same `commit.url` disabled the gate of a new job

**Found by** an independent model-run test of the operator's tools. 0.4.0 has the bug.

**Symptom.** After a run of 5 steps without `data.eval`, the real night in a new state directory published a model of
inverted labels (AUC 0.767 to 0.215) with status 0.

**Cause.** `has_same_baseline` accepted every commit without a baseline. The night continued a copy of that commit, and a
baseline can only be measured at step 0.

**Fix.** A gated job does not continue a job that had no `data.eval`. A commit without a baseline whose job has that
setting still resumes: it predates the gate, or got the setting at a resume, which says that no gate is active.

The first fix also copied a shorter job that had got the setting at a resume, which the next model-run test found.
Only a job with the same last step is now accepted.

**Test.** `tests/cluster/test_job_ids_of_evaluation_data.py`.
