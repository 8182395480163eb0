# A member that could not write to `commit.url` was chosen again

**Found by** an independent model-run review of the choice of members. The mount of `commit.url` became read-only on
one member of four. The host was named, but chosen for all 12 generations, and the job exited with 75 at the wait
timeout. 0.4.0 does the same.

**Cause.** The check of `commit.url` read a modification time, which still worked.

**Fix** (`probe_store`). The check does what a commit does: it writes, reads and deletes a file of 16 KiB. The check of
an output directory had the same gap, and now asks whether it is writable.

**Cost.** After a storage failure, and while a host is left out for its storage, each agent writes that file once a
second, and less often above 100 hosts. An agent that exits meanwhile can leave it behind.

**Not detected** by this fix: an [S3 output that one host cannot write](bug-one-host-cannot-use-output.md).

**Tests.** `test_storage_check_fails_if_commit_url_cannot_be_written` in `tests/cluster/test_degraded_members.py`, and
`test_check_fails_if_the_output_directory_is_missing` in `tests/cluster/test_output_checks.py`.
