# A member that cannot write to `commit.url` is chosen again (open)

**Found by** an independent model-run review of the choice of members. The mount of `commit.url` became read-only on
one member of four. The host was named, but chosen for all 12 generations, and the job exited with 75 at the wait
timeout. 0.4.0 does the same. No commit is lost.

**Cause.** `list_storage_reads` checks `commit.url` by reading a modification time, which still works. No rule
leaves out a host for repeated storage failures of its own.

**Not fixed,** for lack of time; no fix was attempted. The one to try: let the check write and delete a small file
that is named after the agent. The check of `--output` also only reads a status; that case was not run.

**Test.** `test_storage_check_fails_if_commit_url_cannot_be_written` in `tests/cluster/test_degraded_members.py`, an
expected failure for EROFS. A path that cannot be read either is the control.
