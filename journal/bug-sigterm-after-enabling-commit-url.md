# With a new `commit.url`, agents left although only their disks had the commit

**Found by** an independent model-run test of the commits.

**Symptom.** A job was resumed with `commit.url` for the first time. Before its first commit, the agents that
served the old files got SIGTERM and exited within 1.5 s. The commit was lost with their disks.

**Cause.** The agent and the coordinator took the setting as proof that the files were at the URL.

**Fix.** A leaving agent reads the head and manifest at the URL, and checks that every file is listed there
and that its own disk has nothing newer. Until then it [needs a hand-over](hand-over.md#one-check-for-every-exit)
like any other. The coordinator uses only what the agent reports.

**Test.** `test_disk_is_expendable_only_while_the_url_has_the_commit` and
`test_only_a_proven_copy_at_the_url_replaces_an_absent_member` in `tests/cluster/test_exit_check.py`.

**Notes.** Cost: a leaving agent that reaches neither the URL nor a coordinator stays until the wait timeout.
