# One host without the warm start's mount ends the job (open)

**Found by** an independent model-run test of the fixes.

**Symptom.** One of four hosts has an empty mount point. The three others exit with 2: "is not a
complete export: model.json does not exist". The message names no host.

**Cause.** `read_warm_start_index` raises `InvalidJobError`, which `classify_error` makes fatal. The job
ends before the hosts' checks of `warm_start.path` are compared.

**Fix.** None was tried. A warm start that is missing on all hosts must still end the job with 2, so the
coordinator must compare the hosts. Its comparison in `coordinator/input_errors.py` requires the `FileKey`
of a listed input file. There was no time to extend and test it.

**Test.** `test_host_without_the_warm_start_mount_does_not_end_the_job` in
`tests/cluster/test_unreachable_warm_start.py` is expected to fail.
