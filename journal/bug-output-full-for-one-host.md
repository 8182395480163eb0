# An output that is full for one host ends the run

**Found by** reading the [checks of the output](bug-one-host-cannot-use-output.md), and reproduced with two real agents.

**Symptom.** Writes to the shared output fail with ENOSPC on one host, as with a quota per client. All agents exit with 75 and
name the error, although the other host could export. The commit stays, and a rerun without that host publishes it.

**Cause.** A full output ends the job, because a retry cannot free space.

**Fix.** None. These options were considered and not built:

- A probe file. The failed host has deleted its parts, so a small probe succeeds everywhere. One of the parts' size would
  fill an output that other jobs share.
- Leaving out the host that failed. If the output is full for all, each host in turn would cost a restore and an export
  before the job names the cause.

**Test.** `tests/cluster/test_output_quota.py` is an expected failure.
