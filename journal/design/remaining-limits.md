# Limits of the guarantees that remain

Each was examined for a fix. The first table has those that no design can remove, and the second those that one could.

## No fix is possible

| Limit | Argument |
|---|---|
| More hosts than the tolerance get SIGTERM, and the notice ends before the copies | The remaining hosts have fewer bytes than the commit, and the links cannot carry the difference in time. Only storing more beforehand helps, which for any number of hosts is `commit.url` |
| The tolerance is lower from a loss until the repair | Each lost host had pieces. Surviving `t` more losses at once would need files that tolerate `2t`, which moves the same limit to the next loss. The repair [begins with the first step](piece-repair.md) |
| After a hand-over, the commit survives only one more loss | With `n` remaining hosts it cannot survive `n`. For more than two hosts it is a choice: the notice is spent on readability, and the next commit restores the rest |
| A failure domain with almost all hosts is not protected | The hosts outside it must store the whole model. The threshold of two thirds is [a choice](commit-redundancy.md#groups): 3 bytes per byte |
| A disk acknowledges `fsync` without storing | Until the power fails, every call returns the same as on a correct disk, reads included. Copies on other hosts cover such a disk unless all lose power together |
| One or two hosts, or the one disk of `train` | No code survives the loss of all its disks |
| A new run on hosts that all lack the mount of `--output` | [The directory equals a new one](../bugs/rerun-below-a-mount-point.md) |

## Not fixed

| Limit | State |
|---|---|
| No local snapshot is taken while a commit waits for a repair | A snapshot has the rows that changed since the confirmed commit, and a host runs one sweep at a time. It needs snapshots on top of an unconfirmed commit. A restart in that time replays more steps, and loses no commit. `tests/cluster/test_local_snapshots.py` has an expected failure |
| Spares do not preload without a coordinator | Only a coordinator has the manifest and the next plan. A successor that waits for a silent member could read both, which was not built. It costs time, and no step |
| A version 1 freezer holds the SQLite lock of `train` | It also holds back SIGKILL, and only the holder's exit releases a lock. A store without locks, or one process in the launcher, would avoid it. It needs an operator who freezes one agent of `train` together with its detached SQLite process. The job waits, and loses nothing. The expected failure in `tests/metadata/test_embedded.py` simulates it by disabling the kill. No real freezer was used |
| Failover on 1,000 machines | Not run. A decommission of 500 of 1,000 simulated hosts still takes 16 to 18 s of CPU time, and 5.3 s in one pass. That is below the host timeout of 11 s, and heartbeats are answered meanwhile. A third goes to listing each file's sources again for every goal, and no single call dominates |
| One hang of the 7-host grid test | It occurred only with [a rejected patch](mesh-transport.md#a-hang-with-one-worker-per-socket), whose likely defect the engine does not have. [Neither it nor the stall at 500 Mbit/s](../bugs/suspected-bugs.md) was tried again |
