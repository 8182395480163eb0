# One host that could not use the output blocked the export

**Found by** independent model-run tests of the choice of members and of the core under faults. One host could read an
S3 output but not write it, or had the bare mount point of `--output`. Each attempt had the same members, until the wait timeout.

**Cause.** The check of the output wrote nothing, and did not compare the hosts' directories.

**Fix** (`OutputChecks`). The coordinator announces the latest generation that ended while it exported. Each agent then
writes and deletes a probe file, as at its start, until that has worked once. It also looks for the attempt file of that
generation or a later one, and the hosts are grouped by the result as for a
[copy of `commit.url`](bug-copy-of-commit-url-blocks-commits.md). A full disk ends the job only if the host sees the
attempt file, since the disk below a bare mount point is often small.

If no two hosts share the output, each coordinator is the minority and resigns, which restarts the wait timeout. So an
agent that has resigned after a failed export announces no further one.

**Not changed.** If the shared output itself is full for one host, [the run ends](bug-output-full-for-one-host.md).

**Cost.** Two fields in heartbeat messages. An agent that exits during its probe leaves a file, which the next export deletes.

**Tests.** `tests/cluster/test_output_checks.py`.
