# `train` in a new state directory was refused because of another job at its `commit.url`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After an edit of the model code, each new state directory was refused with the advice to use a new one. Other
evaluation data of the quality gate had the same effect.

**Cause.** The choice of the job ID compared less than the resume does.

**Fix.** The code is [compared already](bug-other-model-code-takes-job-id.md). `has_same_baseline` adds `data.eval`.

**Cost.** A new state directory lists `data.eval` once more if the URL has a matching job with a baseline.

**Test.** `tests/cluster/test_job_ids_of_evaluation_data.py`.
