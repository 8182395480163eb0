# The record of a vanished spare delays the refusal of late agents

**Found by** an independent model-run test of the changes to the cluster. All agents were killed, a spare's machine no
longer answered, and `stop` succeeded. A late agent exited with status 4 after 27 s, and one without workers after 122 s.
Both took 1 to 3 s before [agents had records without a lease](bug-stopped-job-refuses-probed-member.md).

**Cause.** A machine that does not answer may be a leaving host that is cut off and has last copies. The late agent stays
to take them. Without workers it cannot coordinate, and so waits for a coordinator for the progress timeout.

**Fix.** None. These options were considered and not built, as each can lose a commit to save a delay:

- An age limit for records. A leaving host waits for up to the wait timeout, from a signal that may come at any time.
- Ignoring spares. They take the files of leaving hosts, and are members of earlier generations.
- A flag in the record for an agent with files. A hand-over would have to wait for etcd to store it.

**Tests.** In `tests/cluster/test_stopped_job.py`, `test_vanished_spare_without_files_does_not_defer_the_refusal` is an
expected failure. `test_member_that_may_be_cut_off_defers_the_refusal` shows what a fix must keep.
