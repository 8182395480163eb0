# Commit files

**Problem.** Commits share the link with training and end the run, so their bytes count twice: in
the step time and in the final commit. The load on the machine was high for all but the first table.

## Direct I/O

Four writers of 1,000 MiB each, in blocks of 1 MiB with a final fsync, on an idle virtual disk:

| | Per writer |
|---|---|
| Through the page cache | 291 to 356 MB/s |
| `O_DIRECT` | 717 to 726 MB/s |
| `O_DIRECT`, reading | 1.2 to 1.3 GB/s |

[commit-pipeline.md](commit-pipeline.md) has the gain of larger blocks and huge pages.
The page cache pays for the first touch of every page, and would hold gigabytes that are read once.
Commit files use `O_DIRECT` for whole blocks and the cache for the tail, so they need no padding.

## Packing

Weights use the exchange's lossless codec. A row of 128 weights with row-wise Adagrad takes about
420 bytes instead of 516: 329 MB for 401 MB of rows in the benchmark. Positions are a bitmap when
that is smaller, which saves 4 bytes per row in dense commits.

Not built: storing the difference from the seeded value. At a learning rate of 0.001 I estimate 25
bits instead of 26, which is 4% of the commit and 0.4% of the run, and nothing at higher rates.

## The final commit

Four hosts with 380 MiB each, 5 Gbit/s, one shared disk:

| | Seconds, two runs |
|---|---|
| Stripes read back from the local file | 3.6, 3.8 |
| Stripes passed in memory while no row is updated | 2.6, 2.6 |

The link would allow 0.8 s. Without any link limit the commit took 2.1 s, and `dd` wrote 1.55 GB/s in
total at that time, which gives 2.1 s for the 3.3 GB of all pieces: the shared disk is the limit.
Passing bytes in memory slows the sweep to the speed of the link, so the first update after a
snapshot switches back to reading the file.

Not built: a code without a full local copy, which would write 2 times the data instead of 2.5. Only
the final commit could use it, since the others need the local file to end the snapshot early.

## Names instead of renames and disk identities

A file has a unique name and a trailer with its checksum, and nothing references it before it is
durable, so only heads need a rename. Pieces are found by name in the hosts' inventories. A state
directory can therefore move to another host or address. The sequence number in each name makes
deletion safe at any delay, and shows that a commit existed even when every head is lost.

## Row order

Chunks are indexed by position in the row permutation. If a table's multiplier differed between two
plans, every new shard would have to read the whole table, so the planner uses the same multiplier
whether or not it splits a table.
