# With `commit.url`, a new warm start was ignored

Found by an independent model-run test of the operator's tools.

**Symptom.** A nightly job with fixed input and a new model at `warm_start.path` resumed the previous night's finished
job, and published its model again.

**Cause.** A new state directory chose its job ID with the check for a resume, which compares only the path.

**Fix.** It resumes a job only if the path has the export that the job loaded, the job's own result, or no export.

**Test.** `test_job_is_resumed_only_while_its_warm_start_or_result_is_at_the_path`.
