# With different mount paths, a refused warm start ended only the coordinator

**Found by** an independent model-run test of the changes to the cluster. Three hosts had the job's directory at three
paths, and resumed with the same changed, relative `warm_start.path`. One exited with status 2. The others asked for
more hosts until the wait timeout.

**Cause.** The [fingerprint of the refused job](bug-other-settings-end-job-at-commit-url.md) covered the absolute path.

**Fix** (`hash_warm_start`). The refusal has two fingerprints, with the absolute path and with the path relative to the
job file, as in the comparison with the commit. It ends each agent that shares either.

**Rejected.** Ending every agent whose path is not the commit's. A member may have the loaded export at another path.

**Cost.** The stored outcome's field is a list. Hosts whose paths differ in both forms are not known to have the same
export. They are refused when one of them plans a generation, or exit with 75 at the wait timeout if too few remain.

**Tests.** `test_refused_warm_start_is_recognized_by_either_path` and
`test_refused_warm_start_ends_the_hosts_at_all_mount_paths` in `tests/cluster/test_refusal_scope.py`.
