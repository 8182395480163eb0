# Plan search

## Problem

A link-bound step lasts as long as the busiest host's replies plus the busiest host's gradients, so
each percent of imbalance is a percent of throughput. Work and memory must balance too, although a
pooled table has about eight lookups per vector and a deduplicated one has one. The search must take
well under a second for 4 hosts and under 10 s for 1,000.

Step times below are predictions, with the constants of the time. Search times are measured, on one
core of an AMD EPYC (family 26) shared with other work.

## Statistics

Deduplication depends on the samples per host, which changes with every failure. Counting distinct
rows for one batch size would need a new sample each time, and a formula from row frequencies assumes
independent samples, which click logs with sessions are not. Sorting each table's lookups by (row,
sample) gives all window sizes at once: two neighbors share an aligned window of 2^k samples if their
sample indices differ only in the low k bits. It needs only NumPy, so there is nothing to compile.
On `marketplace` it takes 0.4 s after 0.5 to 0.9 s of reading.

Commits need distinct rows for millions of samples. The first extrapolation, a power law that
saturates, was 5.2% low for uniform IDs at 8 times the sample. A power law in the hazard, the
negative logarithm of the unseen fraction, is exact for uniform IDs and within 10% for Zipf 0.8.

## Placement

The objective is a weighted sum of squares of each host's loads instead of their maximum. The change
under every move and swap between one host and 24 partners is then two small matrix products, and it
has no plateau when two hosts tie. With 600 tables on 4 hosts the busiest host is within 0.1% of the
mean in replies, gradients and work.

What did not balance at first:

| Case | First result, busiest / mean | Change | After |
|---|---|---|---|
| 20 pooled tables on 16 hosts | work 1.115 | Split only the four tables beyond a multiple of the host count, into four column blocks | 1.006, for 1% more bytes |
| The same on 64 hosts | work 1.60 whole, 1.23 in 80 column shards | The same rule, which adds a row split to five tables | 1.106, for 7% more bytes than whole |
| `multihot`, 26 tables on 4 hosts | replies 1.032 | Halve deduplicated shards of the busiest hosts, which adds no traffic | 1.003 to 1.017, depending on the cut |

A single size limit for all shards split every pooled table or none, and lost either on bytes or on
work. Halving after each of up to 15 candidates made the search for 16 hosts take 2 s, so only the
winner is refined.

We expected column splits to win for every pooled table. They do for bags of 8, but not for the bag
of 100 in `multihot`: block sums cost 16 bytes per updated row and extra shard, about 1.1 kB per
sample, and a second row shard only 0.64 kB.

Counting the block sums as a full all-to-all pushed column splits on 64 hosts over the message limit,
and a plan with 1.65 times the mean work won. They cross only between the owners of a row.

The limit of 32,000 messages per step on 64 hosts has a price: it allows two rounds, and excludes
relocation, whose four extra all-to-alls would have to use the grid.

### Balance in running jobs

The first score tolerated an imbalance of 1.06 and charged at most 4% for more, from predicted times
alone. With one ID in half of a feature's lookups, a job on 16 hosts then counted 1.11 times the mean
rows on its busiest host, although a candidate with 1.03 was predicted to be only 1% slower. The score
now also sees the row counts, and charges 0.3% per percent above 1.03, up to 10%.

Measured host speeds did more harm than skew. Equal hosts measured up to 1.7 times apart, the planner
moved shards accordingly, and running jobs counted 1.25 to 1.47 times the mean rows. Speeds now come
from the kernels that fit in the cache, no host counts as faster than the median, and a slower one
must exceed a threshold that falls with its worker count.

On 64 real hosts the busiest had computed 2.0 times the mean. Placement explains a part: with equal
hosts and a slow link, the chosen plans had a predicted 1.1 to 1.4, because 20 pooled tables on 64
hosts are balanced only by splits that add 3% to 4% to the bytes. The rest was unequal processors (the
planner had expected 1.8). Those workers were busy for under 10% of a step, so it cost no time.

With the task graph, the limit of 10% cost too much: `multihot` at 1 Gbit/s took 131 ms with its longest
bag split, and 113 ms with whole tables and 1.6 times the mean rows on one host. The limit is 5%. The
score also counts 10% of the bytes like 3% of the time, instead of 1%: on 64 hosts at 100 Gbit/s,
plans with 144 to 166 kB per sample were within 3% in predicted time, and only bytes are predicted well.

## 64 hosts and the batch size

Predicted kB per sample for 4 billion rows on 64 hosts of 8 workers and 96 GiB, at 10 Gbit/s:

| Batch | Total | Of that, dense parameters and gradients |
|---|---|---|
| 4,096 | 228 | 67 |
| 8,192 | 178 | 34 |
| 32,768 | 144 | 8 |
| 65,536 | 136 | 4 |

These plans send the dense traffic through the grid and split pooled tables by rows, since messages
cost more CPU time than the bytes that they would save. With cheaper messages (20 us) and the earlier
constants, the totals were 187, 163, 130 and 123.

The target of 160 holds at 32,768, the smallest batch that gives every worker a micro-batch. A batch of 4,096 has 64 micro-batches for 512
workers. Counted on drawn IDs, its vectors alone take 161 kB unpacked with the best scheme per table
and no split, so about 130 packed, and the dense model adds 40. No plan without relocation reaches 160.

## After a failure

This was the design until 0.3.0. [plan-repair.md](plan-repair.md) has its successor.

| Change | Moved, relative to the lost host's shards | Search |
|---|---|---|
| 4 to 3 hosts | 0.97 (the rest is bookkeeping) | 0.3 s |
| 16 to 15, with relocation, first version | 10.3 | 0.4 s |
| 16 to 15, with a few moves after choosing the relocated tables | 1.26 | 0.6 s |
| 64 to 63, 4 billion rows | 0.90 to 0.99 | 0.4 to 0.8 s |
| 1,000 to 999 | 0.97 | 2 s |

Swaps moved 35% of all bytes when a fifth host joined, and 31% once memory balance no longer counted.
With moves only, it is under 25%. A lost pooled shard goes to one host whole (up to 31 GiB at full
size), since cutting it would add a vector per bag to every later step.

A fourth host that joined three got no shard, because the predicted gain of the move was under 5%.
Commits and restores were then a third slower than necessary, so an empty host now always gets shards.

## Search time

| Hosts | Tables | Search |
|---|---|---|
| 4 | `marketplace` | 0.1 to 0.2 s |
| 16 | `marketplace` | 1.1 to 2.3 s; 2.6 to 3.9 s while every candidate, not only the best, got 200 more swaps |
| 64 | 4 billion rows | 1.9 to 2.8 s; the whole `plan` command with its alternatives 8 to 10 s and 0.95 GB |
| 1,000 of 4 GiB | 4 billion rows | 2.7 to 6.2 s |

Since 0.5.1, one kernel finds each swap: see [time-to-first-plan.md](time-to-first-plan.md#the-search).

## Many tables

Each swap compared all shards of one host with all shards of its partners, so `shardembed plan` took
142 CPU seconds for 10,000 tables on 4 hosts. A swap now samples 256 shards of each side, which leaves
600 tables on 4 hosts within 1% of balance. The whole command, with its alternatives, takes 8 s and
0.5 GB for 2,500 tables, 21 s and 1.0 GB for 10,000, and 54 s and 2.3 GB for 40,000. The last figure was
208 s while the threads of NumPy's BLAS spun between small products.

## Disk space as a limit of the placement

Placement ignored the disks, and a plan that exceeded one was only discarded. Measured core speeds shift the shards, so
a job with 2% of slack was refused in 4 of 8 starts: one host needed 21.1 instead of 18.7 MiB. Disk use depends on the
commit interval, and so on the finished plan. A discarded plan therefore gives each host's capacity in committed bytes,
and up to three more placements respect it. A candidate that fits at once is unchanged.

## Details of the implementation in 0.5.0

### Showing a plan

The command samples the input, builds the dense model to learn its size, and allocates no table.
It prints four sections:

| Section | Contents |
|---|---|
| Prediction | Step time and what limits it, bytes per sample by phase, messages, commit interval, memory, balance |
| Tables | The choice for each table and its reason. Above 30 tables, those with equal choices are grouped |
| Hosts | Memory, disk, traffic and CPU time. Above 16 hosts, only the extremes |
| Alternatives | The plan that each forced setting would give, or why it does not fit |

### Choices

A forced split is skipped where it is impossible: with one host, one row, or at most 32 columns.
Forced `row_wise` uses at least two hosts, not necessarily all. Forced `hot_rows` can replicate only
rows that occur in the sample. A feature with one vector per ID is always deduplicated. Relocation
applies to `dedup` tables under `sgd` or `rowwise_adagrad`, and not on the `direct` route: a job that
forces both in `[plan]` is refused. Unless it is forced, it skips tables that
would save under 8% of their traffic, and clusters on which the metadata of a recovery would take over
2 s to send: about 600 hosts at 5 Gbit/s.

### How a plan is made

1. **Statistics.** The planner reads 16,384 samples in 16 runs spread over the input, or fewer if
   they exceed 64 MiB. For each table it records bag lengths, the most frequent rows, and the
   distinct rows in windows of 1, 2, 4, … consecutive samples. That curve serves any host count,
   and it reflects repeats within sessions.
2. **Calibration.** At a start or restart, the hosts measure themselves and their links
   (below).
3. **Options.** Every allowed combination of scheme, split and replicas is priced for each table.
   Several strategies, which differ in the largest shard that they accept, each pick one option per
   table. The `host` and `grid` routes have their own prices and strategies, and both are searched
   unless one is clearly slower.
4. **Placement.** Shards are placed largest first, then moved and swapped until replies, gradients,
   work and memory are balanced. A shard that fits nowhere is halved. On the grid, pooled tables go
   first, on consecutive hosts of a row, and the bytes that each row relays are balanced too.
5. **Selection.** The cost model predicts each placement's step time for every route, round count
   and encoding. Among nearly equal plans, the better balanced one with fewer bytes wins. The summary's
   `messages_per_step` counts system calls, of which a large message takes several, so it can exceed
   the predicted messages.

Time and memory grow linearly with the number of tables. Above 128 hosts only the best placement is
balanced fully.
