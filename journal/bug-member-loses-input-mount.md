# A member that lost the mount of the input ended the job

**Found by** an independent model-run review of the choice of members. The input was unmounted on one member of
four. The job ended with status 2 and ENOENT, and the error did not name the host. 0.4.0 does the same.

**Cause.** A missing file was invalid input, which was fatal before any storage check compared the hosts. So were
denied access and a changed copy of a file.

**Fix.** Any error in the read of a listed file carries that file's key (`data/read_errors.py`) and pauses the job.
Every agent then checks that file: it reads its start, and compares it with the listing. The existing rule leaves out
a host whose check fails while another's works. An error that is no outage, and that the checks do not attribute to
its reporter, ends the job with status 2 at its third occurrence without a commit of a new step
(`coordinator/input_errors.py`). An invalid row still ends it at once, and so does any input error of `train`.

**Rejected.** Repeating the failed extent on every host each second: it can be gigabytes. It is
[decoded once](bug-silently-corrupt-input-copy.md) if the file seems unchanged. A read error of the process that scores
the warm start still ends the job.

**Cost.** Input that has changed for all hosts ends agents two generations later, and the finished steps are committed
first. If the job needs the host without the file, it waits and names it, and exits with 75 instead of 2.

**Tests.** The first five of `tests/cluster/test_degraded_members.py`, and the first two of
`tests/cluster/test_local_faults.py`.
