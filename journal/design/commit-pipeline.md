# The CPU cost of a commit

**Problem.** On `marketplace` with 4 hosts of 4 workers at 5 Gbit/s, steps took 145 ms between
commits and 250 to 330 ms for the first 7 to 10 s of each. `prepare_update` took at most 50 ms and
ran beside the forward pass, so no step waited for the snapshot buffer. `perf` showed 72 s of CPU in
the commit threads for 10.4 GB of files: 6.9 s per GB, of which the row kernels were a sixth. The
rest was the interpreter, futex calls and copies. Each 2 MiB passed through five threads, sockets
were read in packets, and every event woke every waiting thread. Each of those also takes the GIL
from the step driver.

Machine A is an AMD EPYC of family 26 with other load, on which timings vary by 20% or more.
Machine B is an idle one of family 25. On both, all hosts share one virtual disk.

## Roofline

Per GB of file, which is 2.4 million rows, with 4 hosts:

| Resource | Work | Seconds |
|---|---|---|
| CPU, sweep | 30 ns to read a row, 63 to regenerate its seeded value, 35 to hash, 30 to pack | 0.4 |
| CPU, checksums | 7.5 passes of XXH3 at 16 GB/s: chunk, file, read-back, and 1.5 each for stripes, sent frames and received frames | 0.5 |
| CPU, TCP | 1.5 GB sent and received | 0.8 |
| Link | 1.5 GB at 618 MB/s | 2.4 |
| Disk | 2.5 GB per host, 10 GB on the shared disk at 2.2 to 2.7 GB/s | 3.7 to 4.5 |

The disk, with 2 GB in new files and a final fsync:

| Writers | Block | Pages | MB/s |
|---|---|---|---|
| 4 | 1 MiB | 4 KiB | 1,300 to 1,390 |
| 4 | 1 MiB | 2 MiB | 1,670 |
| 4 | 8 MiB | 2 MiB | 2,180 |
| 16 | 4 MiB, after `fallocate` | 2 MiB | 2,280 |
| 4, overwriting a file | 4 MiB | 2 MiB | 4,440 |

Overwriting is faster only because the virtual disk is sparse, and files would no longer be
immutable. Not built.

## What was changed

| Change | Effect, on machine A |
|---|---|
| Blocks of 8 MiB in reused huge pages, one system call per 4 MiB frame, one lock per waiting thread, and one pass per row. These were measured only together | 6.9 to 3.3 s of CPU per GB. Sending 2.6 to 1.2, receiving 2.2 to 1.0, sweep 1.4 to 0.8, read-back and parity 0.7 to 0.3. The sweep of a commit lasts 2 to 3 s instead of 7 to 10 |
| No arrays in the arguments of the per-row hash, and an unrolled width of 128 | Hash 158 to 98 ns per row, sweep 260 to about 210. Numba had counted references for each row, with atomic instructions |
| Prefetching the output | About 190 ns per row; within the noise |
| Keeping the hash of each row's seeded value, in 8 more bytes per row | Machine B, which has no 64-bit vector multiplication: 476 ns per row in a row's first commit, and 175 in later ones |
| Limiting a paced sweep to a share of the cores | One host with 3 cores, 6 or 7 commits each: the longest step of a commit averaged 135 ms without a limit and 118 ms with 7% (median 65), at the same total cost, and the buffer peaked at 41% instead of 29%. The limit is 10% |
| Sending a late commit at most 1.25 times faster than planned | Not measured alone. At 1 Gbit/s, steps during a commit took 700 ms, and several in a row took 810 to 940 ms; the probable cause was a commit that caught up after the disk had stalled |
| Populating a third of the snapshot buffer, plus one step's rows | 0.35 GiB less per standard host. Sweeps of 2 and 5 s used 12% and 24% of the buffer, and one of 14 s on a single core 21% |
| Populating it during the restore instead of the first step | The first step took 0.6 s in one run, against 3.4 and 5.2 s in two. Clearing new pages costs 1 to 3 s per GB in this virtual machine |

## Tried without gain

| Idea | Result |
|---|---|
| Starting the page walks of 32 rows together, in `mark_rows` and the sweep | 220 to 260 ns per copied row with and without |
| Resetting the free slots to ascending order before each snapshot | The same |
| A send buffer of 64 KiB instead of 768 KiB for stripes, so that they get the link mainly in the gaps of the exchange | Machine B, alternating within two runs: a commit of 1 GB cost 2.4 s with the small buffer and 2.3 s with the large one (8 commits each, range 0.8 to 4.3 s) |
| `SCHED_IDLE` for the commit threads, so that they use only idle cores | Machine B, 7 or 8 commits each, alternating: 2.7 s per commit at normal priority, 3.2 s with an idle sweep and sender, 3.4 s with idle receivers too. The sweep lasts longer, so more rows are copied. It would also let a starved thread hold the GIL |
| An extra commit 10 s before the last step, so that the final one is small | Machine B, 330 steps: 62.3 and 62.4 s without it, 64.2 and 74.5 s with it. The final commit fell from 4.1 to 2.8 s in the better run, but the extra one cost 2.8 s. The 50 steps after it change 70% as many rows as all 330 |

The last result also holds for a periodic commit that happens to be due just before the end, so
none is requested in the last tenth of a fixed interval.

## What remains

A commit of 1.1 GB per host costs about 2.4 s of training on machine B at 5 Gbit/s, and its stripes
occupy the link for 2.7 s. At 1 Gbit/s it costs 11 to 12 s, and they occupy it for 13 s. Since
neither a smaller send buffer nor a lower CPU priority changed that, the next gain probably needs
fewer bytes, or sending only in gaps that the step driver announces.

At 1 Gbit/s the steps during a commit take 1.4 times the median. The two or three steps before a
snapshot, in which the last relocated rows return, take 1.5 to 2.2 times; they set the 99th
percentile.

On one core, a commit of `marketplace` took 3 s of CPU before the seeded hashes were kept. With a limit of
20% it cost 1.7 to 4.3 s, and its longest step took 1.5 to 1.7 s against a median of 0.73 s. Steps
between commits took up to 1.3 s in that run.

## The cost of small commits

`benchmarks.micro.commits` with 4 hosts on machine A takes 1.8 to 2.4 s of CPU per GB of file. The shares are from `perf`.

| Part | Seconds per GB | Roofline |
|---|---|---|
| TCP, 1.5 GB each way | 0.64 | 0.5 to 0.8 |
| Sweep, digest and Reed-Solomon | 0.42 | 0.4 |
| The interpreter | 0.40 | 0 |
| XXH3, 7.5 passes | 0.26 | 0.09 with one pass at each end |
| Thread switches, page faults, writes and fsync | 0.28 | Under 0.1 |

No checksum was removed. Each guards another hop, and all of them together are under 1% of the training time. A paced commit of 0.25 GB in a real job took
about twice as much per byte, because of its small calls and these fixed costs:

| Change | Gain |
|---|---|
| A file's short last block reuses a larger buffer. It had mapped one, which unmapped the others | Page faults fell from 8.4% of the agent's CPU time to 0.9% |
| One kernel instead of five passes over the slots, while training waits | 15 to 6 ms per 5 million slots |
| Two more threads hash the seeded values in an urgent commit | A first commit of 1.8 GB on one host: 1.12, 1.28 and 1.22 s to 1.05, 1.08 and 1.06, for a quarter more CPU time. The disk needs about 0.9 |

## Writing behind the link

The last commit of a real job took 2.1 s for 0.55 GB per host, on 4 hosts of 4 workers at 5 Gbit/s. The link needs 1.3 s for its
stripes, and the common disk 1.1 s for all pieces. The manifest and the head took 0.04 s, so the gap was in the stripes. A receiver replied
only after its write, and a file's three senders run in lockstep, so the link was idle while they all waited for disks.

A receiver of [a few files](stripe-transfer.md#the-window-and-the-calls) now starts the write and replies. Its next request for that file waits for the write, and gets its error. That includes
`finish`, which still precedes the commit, and a read, since a writer whose own disk has failed reads its full copy back from a peer.

Commits without steps, alternating in one process, on a busy machine A. Medians, with the range:

| Hosts, files | Link | Before, s | After, s | The link needs |
|---|---|---|---|---|
| One core each, 0.22 GB, 12 commits of each kind | 5 Gbit/s | 1.04 (0.95 to 1.18) | 0.83 (0.79 to 0.85) | 0.54, and the CPU 0.7 |
| The same | 2 Gbit/s | 1.83 (1.77 to 1.91) | 1.77 (1.69 to 1.83) | 1.34 |
| Four cores each, 0.55 GB, 5 of each | 5 Gbit/s | 2.5 (2.2 to 4.3) | 2.7 (1.8 to 5.0) | 1.3 |

The last row shows no gain. The disk was its limit: it wrote 2.8 to 5.0 GB/s in plain tests, needs 1.1 to 1.9 s at those rates, and also served
other jobs and the deletion of the previous commit. Four pending blocks per piece instead of two gained nothing (0.85 against 0.83 s).

## The cost in release 0.2.0

```sh
python -m benchmarks.throughput.commit_cost marketplace/job.toml --hosts 4 --workers-per-host 4 --pin-cores \
    --link-bandwidth 5gbit --set training.epochs=100 --set training.max_steps=1750
```

The command compares the steps during commits with those between them, and samples memory and disk
use. These figures are from one run of 300 s with the automatic interval of release 0.2.0, on 16 vCPUs of an AMD EPYC
(family 25) whose hosts share one disk.

| | |
|---|---|
| Intervals | 10, 30, 32, 74, 56 and 85 s |
| Training time lost to commits, the short first intervals included | 5.1%, or about 2.4 s per commit |
| Longest step of each commit, over the median of 167 ms | 1.5 to 1.8 |
| Peak memory in each quarter of the commits | 14.9, 15.1, 15.1 and 15.1 GiB |
| Peak disk use in each quarter | 13.5, 24.8, 20.2 and 20.2 GiB |

A row of 516 bytes takes 422 in a file. A final commit of 1.1 GB per host takes 4.1 s on that
machine, of which the link needs 2.7 s; it took up to 12 s when the virtual disk slowed down. At
1 Gbit/s such a commit costs the 11 to 12 s for which it occupies the link.

Memory and disk use stay bounded with a commit after every step. For 240 commits of 400,000 rows on
4 hosts (`shardembed generate marketplace small --rows 400000 --files 2 --batch-size 512`, and
`--set commit.interval_steps=1`), the peaks of the four quarters were 3.79, 3.89, 3.93 and 3.90 GiB of
memory, and 0.87, 0.97, 0.98 and 0.98 GiB of disk.

## Details of the implementation in 0.5.0

### Writing a commit

1. After the agreed step, each host freezes its set of changed rows. No row is read yet.
2. A thread sweeps those rows into a local file. If training is about to update a row that the sweep
   has not reached, the row is first copied to a buffer, whose size is a quarter of the host's shards
   (`commit.buffer_fraction`) plus 128 MiB. Training waits only while that buffer is full. More than
   half of a large buffer uses no memory unless the disk is slow.
3. Another thread reads the file back and sends its stripes. A periodic commit paces
   both threads. While no step runs, it sends directly from memory. Every receiving host fsyncs its piece.
4. The coordinator writes the manifest.
5. The coordinator compares and swaps the head in the metadata store. **This is the commit point.**
6. The hosts fsync the head, so that it outlives the metadata store, and `commit.url` gets it. The coordinator
   records that in the metadata store. Then the commit is reported, and obsolete files are deleted.

If a receiving host's disk is full or fails, or its link to the writer is broken, the stripes are
written again without that host, with a lower `k`. A broken link is recognized in about 7 s. If the
writer's own disk fails, training rolls back once, and that host then puts its full copy on a peer.
After `stop` or SIGTERM, the finished steps are committed in that way instead of rolled back.
A failed disk is tried again after 10 minutes. A failed write or fsync is never repeated on the same
file. No commit is made while at most `t` members of a group have a
working disk. With `commit.url`, a commit omits a local copy that cannot be written, without a rollback.
Its rows are then read at the speed of the URL, for which steps wait once the snapshot buffer is full.

### Cost

The automatic interval limits the share of the time that commits take.
A commit occupies the link for the bytes in Redundancy. Memory and disk use stay bounded
even with a commit after every step.

```sh
python -m benchmarks.throughput.commit_cost marketplace/job.toml --hosts 4 --workers-per-host 4 --pin-cores \
    --link-bandwidth 5gbit --set training.epochs=100 --set training.max_steps=1750
```

The command compares the steps during commits with those between them, and samples memory and disk use.
`python -m benchmarks.micro.commits --directory DIRECTORY` times commits and rollbacks without training.
