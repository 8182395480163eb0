# A full disk deadlocked a commit during which no step ran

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
