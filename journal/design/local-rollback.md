# Restoring relocated rows where they are

## Problem

A host commits the relocated rows that it holds, but a restore returned every row to its shard
([relocated-commits.md](relocated-commits.md)). Each host therefore read the segments of all others,
replaced versions included, over links of 105 to 145 MB/s, although its own disk reads 1.4 to 4 GB/s.
The commit could not do better: segments name rows, not slots, and do not say which rows have left.

## The slot map

| Option | Outcome |
|---|---|
| Derive the holders from the positions in the segments | Rejected on paper. A checksum covers a whole chunk, so every file is read twice |
| A sorted list of the held rows | Independent of the plan, but needs a sort of all slots per commit, and cannot keep a row in its slot |
| A file of its own | Rejected on paper: more fsyncs, and a second kind of file in repair, deletion and hand-over |
| **Each slot's entry and segment, inside the segment** | Chosen: 1 byte per slot and 4 per stored row, 4 to 8 MB per host beside 0.6 to 1.3 GB of rows |

Naming the segment matters as much as naming the row. A restore then knows the needed rows of each chunk
before it reads any, skips the other chunks, decodes and hashes each row once, and needs no order among
the segments. Reading only the live *bytes* is not possible: a row has 420 bytes, and a third or more of
a chunk is usually live.

The rows remain complete without the maps. An export, `verify`, a commit of format 1 and the full restore
after corruption all use the earlier loader, so a wrong map cannot make a commit unusable.

## Another host count

A row can only occupy slots of its manager, `slot % host_count`, so a lost host invalidates every map.

| Option | Outcome |
|---|---|
| A fixed number of logical managers | Rejected on paper. Owner slots are renumbered by any plan change, so it needs a new row identity in all exchange kernels, and it does not say where rows go when a host's slots shrink or a lost host's rows need some |
| Every host reads all maps and computes the same assignment | Quadratic: 16 GB per host at 64 hosts of 62 million slots |
| **The new managers assign the slots, in two all-to-alls** | Chosen. Exact for any plan, and 14 bytes per slot on the link |

A manager puts a row on the host whose disk has it, while that host has a free slot. The rest, which are
mostly a lost host's, fill the free slots in the order of their positions, so each chunk is read by about
one host. A joining host gets exactly its own shards, which it can preload without asking anyone. The
assignment takes 0.7 to 1.4 s, of which 0.4 s is CPU time.

## Measurements

`marketplace` with 28 million rows on 8 machines of 2 cores, in two groups. One revision, with and without
writing the maps. Each entry is the median host's load time in one recovery, in seconds. Commits were
at steps 130 to 555, and later ones have more rows.

| Recovery | Without maps | With maps |
|---|---|---|
| A host restarts with its disk, same plan | 7.4, 5.4 | 1.1, 1.7, 2.7, 2.8, 2.7, 1.4 |
| The same, the slowest host | 10.7, 8.9 | 8.2, 3.9, 5.1, 6.1, 7.3, 6.0 |
| A host joins | 5.1, 6.6 | 2.1, 2.6, 2.1, 2.5 |
| Another plan on the same hosts | 5.6 | 1.3, 1.8, 2.0, 2.2 |
| A host is lost, commit at steps 150 to 240 | 8.2, 5.7 | 6.1, 6.0 |
| The same at steps 400 to 555 | Not measured | 8.5, 6.6, 8.9, 6.1 |

In the restarts, the survivors had begun a restore without the host, which had already rolled back some rows.
After a killed worker, before [commit on failure](commit-on-failure.md) existed, the load took 1.9 s, and
2.6 s on the slowest host. Release 0.3.0 took 6.5 and 7.4 s on other machines.

**The gain is smaller than expected, and after a host's loss it is within the noise.**

- Wrong guess: that 7/8 of a rollback crossed the link. Much of this job's data is in tables that do not
  relocate, and each host has a stripe of every file. Without maps a host received 230 to 570 MB. With
  them it receives nothing under the same plan, and 50 to 400 MB after a loss.
- After a loss, the two cores are the limit: 3 to 5 s in the decoders and 2 to 3 s in the kernel, where a
  new page costs 2 to 3 s per GB on these virtual machines. All rows change their slots, so none is kept.
- The slowest host sets the pause. A restarted one needs 4 to 8 s, mostly to touch 2.6 GB of new memory. A
  replacement with an empty disk that had not preloaded needed 17 and 20 s.
- Keeping the snapshot buffer's pages across plans removed a last phase of 0.7 to 1.0 s.

## Next

1. Load the tables that do not relocate newest first, and decode each row once. That is
   [built](piece-repair.md#the-rest-of-a-destroyed-hosts-cost), and gained little.
2. Under a new plan, permute unchanged rows in memory. It would save most of a survivor's 2 s in a join,
   but the joining host's 3 to 7 s are longer. Built since: [planned-changes.md](planned-changes.md).
3. Touch a restarted host's memory while its workers start.
