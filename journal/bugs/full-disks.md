# A failed local write stopped unrelated work

**Common cause.** Commits, joins and log output assumed that the local disk has space.

**Current rule.** A cached copy or a log line may fail without failing the job, and a host without space is left out and
named. See [operational-faults.md](../design/operational-faults.md#a-full-disk-hid-its-own-report).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="commit-url-needs-unplanned-local-disk"></a>

## With `commit.url`, each commit needed local disk space that no plan counted

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Three agents with state disks of 24 MiB were refused with "use larger disks, or set
commit.url". With the URL they were accepted, and every commit after step 0 failed with `ENOSPC`.

**Cause.** The planner counts no disk space with a URL, since the local copy is only a cache. But the
writer treated that copy as it does without a URL: the upload reads it back, and its failure failed the commit.

**Fix.** `CachedCopy` wraps the local copy. After a failed create, write or fsync, the upload reads the
blocks that the disk has, and then the others from a queue of 16 MiB. The partial file is deleted, and the manifest
records the piece as missing, which readers of all releases accept. The next file tries the disk again.
A joining host gets such a segment only when the URL has it.

**Tests.** `tests/checkpoint/test_cached_copies.py`.

**Rejected.** Writing only to the URL after a failure, as long as the disk is excluded, would roll back
once in every 10 minutes. Counting the space in the plan would refuse jobs that the manual says work.

**Cost.** Without the cache, the snapshot lasts as long as the upload, so steps can wait for the snapshot
buffer, and a rollback reads the URL. The disk is full for a moment in each such commit. A cache that
is written but then cannot be read back still fails that commit.

<a id="full-disk-deadlocks-paused-commit"></a>

## A full disk deadlocked a commit during which no step ran

**Found by** an independent model-run test of operations.

**Symptom.** One of four disks was full when `stop` or SIGTERM requested a commit. Nothing happened until
the progress timeout, and the finished steps were discarded.

**Cause.** The writer of the full copy learns of a failed write in a later call. Before that call it blocked
in the 16 MiB queue to the sender of the stripes, which waited for the bytes of the failed write. An update
closes that queue, so commits beside running steps never showed it.

**Fix.** A failed write closes the queue. With that `stop` no longer hung, but it printed that step 0 was
committed: a host with a failed disk was barred from the commit after a failure. After `stop` or a signal it
now takes part, and puts its full copy on a peer. At other times the job still rolls back, so that a spare
can replace that host.

**Test.** `test_failed_write_of_a_large_file_ends_a_commit_without_steps` in
`tests/checkpoint/test_late_corruption.py`, and `test_last_commit_before_an_exit_avoids_a_full_disk` in
`tests/cluster/test_preemption_at_the_end.py`.

<a id="full-log-disk-ends-job"></a>

## A log on the full disk ended the job

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** With standard error redirected to the full state disk, `train` exited with status 1.

**Cause.** The progress display raised `ENOSPC` into the loops of the launcher and the agent.

**Fix.** Each process of the package replaces its standard error with one that discards what cannot be
written. That also covers log records and a model's `print` in a worker. A summary that cannot be
printed gives status 75.

**Test.** `test_log_on_a_full_disk_does_not_end_the_job` in `tests/cluster/test_train_reporting.py`.

**Notes.** Catching the error in the display would not suffice: the text stays in the buffer, and Python
exits with 120 when its last flush fails. Lines written while the disk is full are lost.

<a id="joining-host-with-full-disk"></a>

## A joining host with a full disk stopped the job

**Found by** an independent model-run test of the commits. Four hosts trained, and a fifth started with 2 MiB of
free disk. The job stopped for the join, every plan was refused, and nothing was committed, also after the disk was
freed.

**Cause.** A join proceeded although its plan search had failed, every retry chose the same members, and the free
space was measured only at the start of the agent.

**Fix.** If the search before a join finds no plan, the smallest joining hosts are left out and named, and training
never stops. If a generation finds none, as at a first start or after a loss, the driver repeats the search without
the hosts below each of the three largest gaps in memory or disk size, with the spares in their place
(`coordinator/plans/capacity.py`). Hosts are left out only if that plan fits, so a job that is too large still gets its
own refusal. Too little memory is handled in the same way. An agent that is no member measures its disk again, and
is tried again when it has 10% more, or after 5 minutes. If no host is at fault, standbys and then the dedicated
coordinator get shards.

The reported space never falls below that at the start: commits already avoid a disk that fills later, and a lower
value would make the plan of a recovery fail.

**Cost.** Up to three more searches before a refusal, and one failed generation after each change of the
coordinator, which does not inherit the exclusions.

**Tests.** `test_host_with_a_full_disk_is_left_out_until_it_has_space` in `tests/cluster/test_host_exclusions.py`;
the tests of small hosts and standbys in `tests/cluster/test_member_choice.py`.
