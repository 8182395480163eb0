# Hosts with bare mount points outnumbered those with the real directory

**Found by** a model's reading of the [check for copied locations](bug-copy-of-commit-url-blocks-commits.md).

**Symptom.** Two of five hosts had the mount. For `commit.url`, the decision rule left out all five after a storage failure
before the first commit. For `--output`, with real agents, the coordinators resigned in turn, and the job exited with 75 at
the wait timeout: "the output must be a directory or URL that all hosts share". No model was published, and no commit was lost.

**Cause.** All hosts that lack the coordinator's file count as one group, although each may have its own directory.

**Fix, for `commit.url`.** The hosts that its location markers have left out belong to neither group.

**Not fixed for `--output`,** which has no markers. Two options were considered and not built:

- Preferring the coordinator's group would publish the model to a bare mount point if the coordinator has one.
- A marker per host changes the listing that readers of the output see, and needs rules for its deletion.

**Tests.** `tests/cluster/test_bare_mount_points.py`. The one for the output is an expected failure.
