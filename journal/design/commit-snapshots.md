# Snapshots while training continues

**Problem.** A standard host has 4.2 million rows (2 GiB), updates about 250,000 of them in a step
of 130 ms, and nearly all between commits. A commit must hold one step's values, and its transfer
should be spread over 40 s so that no step pays for it.

All figures are from `benchmarks/micro/commits.py` on a shared 32-core virtual machine whose load average
was 20 to 110 during the runs. They compare options; they are not the limits of the hardware.

## Where the snapshot goes

| Option | Result |
|---|---|
| Stop and write | Computed: 1.5 s or more per commit, over ten times the median step |
| Copy all changed rows, then send | Computed: doubles the memory |
| Copy-on-write, swept at the pace of the link | Computed: steps touch 1 GB/s while the sweep frees 44 MB/s, so any bounded buffer fills within a second and training then runs at the pace of the transfer |
| **Copy-on-write, swept to the local disk at full speed; a second thread sends the file** | Chosen. The sweep takes 1.5 to 2 s; the cost is reading the file once more |

With uniform updates at rate `r` and a sweep of `T` seconds, the buffer peaks at the maximum of
`(1 - exp(-r t)) (1 - t / T)`: 22% of the shard at 1 GB/s of updates and 0.85 GB/s of disk. That
does not depend on the shard size, hence a buffer of a quarter of the shards.

Wrong guess: that a quarter is enough at every size. One step's rows are copied at once, and at
0.4 GB per host they are 31% of the shards. In a `marketplace` run with 3.2 million rows, the four
to seven steps after each snapshot took 250 to 360 ms against 160 ms. The budget now has 128 MiB
more for one step's rows; that run has not been repeated with it.

## Dirty marks

Flag bits (dirty, in the snapshot, unconfirmed) need a pass over all rows at each snapshot and at
each confirmation, and compaction needs another to count live rows. Instead each row has one
version: the file that holds or will hold it. Taking a snapshot increments a counter, confirming
adds a dictionary entry, and the live size of each file is updated when a row changes version. With
a slot index and the row's hash, that is 16 bytes per row; the hash of its seeded value adds 8.

| `prepare_update` for 250,000 random rows | Time |
|---|---|
| No snapshot running | 1.3 to 1.9 ms |
| During the sweep, median and maximum | 15 ms, 28 ms |

It runs beside the forward pass, so a step waits for it only when the buffer is full.

## Speed of the sweep

| Change | Sweep of 2 GiB | Longest `prepare_update` | Total per commit |
|---|---|---|---|
| Pack and write in one thread | 2.3 to 3.0 s | 130 to 168 ms (buffer full) | 560 to 860 ms |
| Write in a second thread | 1.5 s | 28 ms | 210 ms |

When other processes slowed the disk so that the sweep took 3.9 s, the buffer filled again and the
longest wait was 309 ms. A disk that is much slower than the update rate makes training wait; that
is the price of a bounded buffer.

The digest's first kernel, plain loops left to LLVM, took 223 ns per row of 128 floats. Explicit
vectors took 66 ns, of which 43 regenerate the seeded values. [commit-pipeline.md](commit-pipeline.md) continues
from there.

## Sending only in the gaps of the exchange

Commit traffic is about 7% of the link at a 60 s interval. I gated each group of stripes on an empty
send queue of the mesh, with at most 0.4 s of delay, and alternated gated and plain commits in one
run (4 hosts, 5 Gbit/s, relocation on, 12 s interval). The mean step during a commit was 219.5 ms
gated (143 steps) and 217.5 ms plain (141 steps), against 162.6 ms between commits. No gain, so the
code was not kept. The machine was short of CPU rather than of link in that run, so the idea is not
refuted for a quiet one.
