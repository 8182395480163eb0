# A damaged index of the warm start refused a resume from `commit.url`

**Found by** an independent model-run review of the commits, as a lead that a test then reproduced.

**Symptom.** A new state directory exited with 2, although the job was past step 0. No release had this.

**Cause.** The choice of the job ID reads that index, to see whether [the path has a new export](bug-commit-url-ignores-new-warm-start.md).

**Fix.** If the index is damaged, the other files decide: the job resumes if its warm start is the only export there that
was never replaced. Otherwise the user may have meant a new job, and the error stays.

**Test.** `test_job_is_resumed_only_while_its_warm_start_or_result_is_at_the_path` in
`tests/cluster/test_commit_locations.py`.
