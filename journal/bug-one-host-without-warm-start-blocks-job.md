# One host without the warm start's storage blocked the job

**Found by** an independent model-run test of the core.

**Symptom.** One of four agents lost its route to the S3 store of `warm_start.path` before the first commit. Every generation
included it and failed.

**Cause.** The storage checks by which the coordinator leaves out a host covered the input, the output and `commit.url`, but not the warm start.

**Fix.** Until the job has a commit, the checks also read the beginning of the warm start's `model.json`. Afterward the host joins,
since members then restore the commit.

**Test.** `tests/cluster/test_unreachable_warm_start.py`.
