# An unsynced log line decided whether a commit was deleted

**Found by** an independent model-run test of 0.5.0. The design file had listed it as a limit.

**Symptom.** After step 1,293 was reported, all hosts lost power. etcd and one disk were restored from a backup, and the job continued from there.
A disk with the later commit returned. Its `events.jsonl` had lost the line of that commit, so the disk was accepted and the commit was deleted.

**Cause.** A disk's last head counted as abandoned unless its log showed the report.

| Option | Result |
|---|---|
| Fsync the log line | The coordinator and other hosts report the commit before this host hears of it. A power loss in between has the same effect |
| Store the report on all disks before it is made | That is what the head already is, with one more round of fsyncs in each commit |
| **Any stored head may have been reported** | Chosen: `Inventory.max_reported_step` |

**Fix.** A diverged head is obsolete only once the job has reached its step, since training is deterministic. Until then its disk is refused unchanged.
A head that names a `commit.url` is reported only after it is stored there, and every successor continues it. So that of a fenced run still counts as abandoned.

**Cost.** After a loss of etcd, a host that was killed between storing and reporting a head exits with status 2 if it returns before the job has passed that step.

**Test.** `test_diverged_head_with_more_steps_is_kept_although_its_log_lacks_the_report` in `tests/checkpoint/test_runs.py`.

## Later commits on absent disks

In the same test the job reported step 1 after step 1,293, before the later disk returned. No rule can prevent that. Compare two histories:

1. All hosts lose power at the time of the backup, and two of three disks are destroyed. The job must resume from the third.
2. The job commits more. Then etcd's data directory and that one disk are restored from the backup, and the other disks are absent.

Every byte that the starting agents can read is equal in both. The same holds without a restored disk, if the present one belongs to a host that was cut off at the time of
the backup. A rule that waits in the second history therefore also waits in the first, which is an ordinary recovery. Any further witness decides it, and is used: a running agent, a disk
with a later head, the status file of a spare, or `commit.url`.

`etcdctl snapshot restore` resets the Raft term and index, which could reveal that one kind of restore. The term is often equal and the index catches up, and a copied data directory
or a VM snapshot keeps both, so it was not built. These are the replies of etcd 3.4.23, after a backup at revision 51, term 2 and index 54:

| History | Cluster and member ID | Revision | Term | Index |
|---|---|---|---|---|
| A crash at the time of the backup, and a restart | Unchanged | 51 | 3 | 56 |
| 50 more writes, and then the copied data directory | Unchanged | 51 | 3 | 56 |
| 50 more writes, and then `etcdctl snapshot restore` with the same name and URLs | Unchanged | 51 | 2 | 4 |

The first two are equal in every field, so etcd cannot be the witness either.
