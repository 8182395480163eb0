# Every byte of a `marketplace` sample

**Problem.** At 1 Gbit/s only bytes count. The target was 60 kB per sample on the interfaces of 4
hosts, with a commit every 60 s. 0.2.0 sent 73. **The target is missed: 64.4 kB remain.**

The two totals in bold are measured. The parts are the cost model's or computed.

| Traffic | kB | Why it is not less |
|---|---|---|
| Moves, replies and gradients of the 580 tables with one ID per bag | 35.6 | 86 vectors. A row with `k` users needs `2 (k - 1)` transfers, and one more if none of them holds it |
| Pooled replies and gradients of the 20 history tables | 11.3 | 13.5 remote bags, at 28 and 24 bits per value |
| Dense gradients and parameters | 1.8 | |
| Requests | 0.8 | |
| Location queries and orders | 0.6 | |
| Samples | 0.55 | Already bit-packed |
| **Exchange** | **50.6** | |
| **Commits** | **13.6** | About 9.5 million changed rows of 422 bytes, times 1.5 |
| TCP and IP headers | 0.2 | |

The factor 1.5 is a lower bound on 4 hosts. Any two survivors must have received all of the other
two hosts' data, so each of the 12 directed links carries half a host's file, whatever the code.

## Remaining ideas

None was built. Together they would give about 60 kB at best, and each costs CPU time, which limits the same
job at 5 Gbit/s.

| Idea | Computed gain, kB | Objection |
|---|---|---|
| Entropy coding: 25.4 bits per weight instead of 26, and 23.1 per gradient instead of 24 | 1.7 | An ideal coder's gain, at several times the codec's time |
| Regenerate a row that still has its seeded value instead of sending it | 1.1 in 400 steps | Nothing in a long run or after a warm start |
| Commit the difference from the seeded value | 0.9 | A new commit format, and nothing at a learning rate above 0.001 |
| Choose a shared row's host from 8 later steps instead of one | 0.4 | Samples and queries 7 more steps ahead |
| Send dense parameters as differences from the replica | 0.3 | Needs a length per value |
| Three bytes per query and request | 0.3 | |

Replicating 64 hot rows per table is predicted to add 2 kB without relocation. The gradients of one
sample's features are nearly equal under `deepfm`, so their differences would pack well; that holds
for no other model.

## Commit traffic in the gaps of the exchange

[commit-snapshots.md](commit-snapshots.md) and [commit-pipeline.md](commit-pipeline.md) record two
attempts with the earlier step pipeline. We tried again with the task graph, at 5 Gbit/s, where the
exchange leaves the link idle for a fifth of a step. One run of 900 steps on 4 hosts of 4 workers
switched between three ways to send every 2 s. Steps between commits took 105.8 ms. The first 4 s of
each commit, with the sweep, took 148 ms per step and are left out.

| Stripes are sent | Steps | Step, ms | MB per host and step | Added ms per MB |
|---|---|---|---|---|
| In 4 MiB calls, paced (kept) | 108 | 125.3 ± 1.4 | 13.5 | 1.44 |
| In 1 MiB calls, 25 ms apart | 102 | 119.6 ± 1.4 | 8.9 | 1.54 |
| In 1 MiB calls, each when the engine has no unsent frame (mean wait 15 ms) | 99 | 125.5 ± 1.6 | 12.9 | 1.53 |

The link takes 1.62 ms per MB, so almost nothing was hidden, and the code was not kept. Two probable
causes, not separated: an empty frame queue is no idle link, since the sockets hold 4 ms more; and the
cores were 87% busy in another run, so the stripes' CPU time delays a step wherever their bytes go. The next
attempt would send stripes as the engine's lowest-priority frames. It could gain at most 4% at a 60 s
interval, and nothing at 1 Gbit/s, where the exchange leaves no gaps.

## 4 billion rows on 64 hosts

**Problem.** The [full-size job](full-size-time-table.md) is bound by its links, and its cores are 87% idle. It sent 88 kB per sample,
and commits another 61.

All figures below are the cost model's unless they are called measured. The model gives 88.7 kB for the measured 88. On 12 hosts of one
machine, with 4 million `block16` rows, it was 2 to 3% above the engine's counters for whole, row-split and column-split tables. Its inputs here
are hosts of 29.3 GiB, links of 153 MB/s, and a commit every 40 steps.

| Traffic, kB per sample | Before | After | Why it is not less |
|---|---|---|---|
| Moves of single-ID rows | 25.7 | 25.7 | 94 rows of 272 bytes: the stored 260, the state, headers and an order. 88 have one user |
| Replies and gradients of rows with several users | 21.3 | 21.3 | 32 further users: 4 of rows with 2 users, 9 with up to 8, 10 with up to 32, and 8 with more (counted on drawn IDs) |
| Replies of the 20 pooled tables | 16.7 | 14.3 | One per bag and row block: 52.7 before, 45.1 after, and 18 without cuts |
| Their gradients | 20.0 | 17.1 | The same count, at 24 bits per value |
| Requests | 1.3 | 1.3 | |
| Location queries and orders; samples | 1.0; 1.0 | 1.0; 1.0 | |
| Dense gradients; parameters | 0.9; 0.6 | 0.9; 0.6 | |
| **Exchange** | **88.7** | **83.4** | |
| Commits; the fullest host's, in MB per step | 54.7; 35 | 54.7; 32.5 | |

A host sends about 570 messages per step with one round. At 2 kB of link time each, they equal 3% of its bytes.

The encodings had nothing left. A `block16` row already travels in its stored bytes in replies, moves and pooled replies of one row, and a
gradient of one bag in its 24 bits.

### The cuts of the pooled tables

The only large avoidable part was the row blocks: a bag of 8 IDs needs 4.4 vectors from 8 blocks. The planner had cut even the smallest table,
for a reason that it saw only after the placement: **commits**. One history table changes 38 to 64 MB per step on the link, where a host's
mean is 28. Options were priced without commits, so the only candidate with balanced commits was the one that happened to have small row blocks.

| Cuts of the 20 tables, as row blocks x column blocks | kB | Fullest commit, MB per step | Shards, GB | Step, s |
|---|---|---|---|---|
| Before: 12x1 to 2x1 | 88.7 | 35 | 1,152 | 0.60 |
| As few row blocks as fit: 6x1 to 1x1 | 74.9 | 65 | 1,152 | 0.70 |
| **One row block per host: 6x1, 5x1, 4x1, ..., 2x1** | **83.4** | 32.5 | 1,152 | **0.55** |
| Columns where they cost little memory: 10x1, 8x1, 4x2, ..., 1x4 | 78.5 | 33 | 1,206 | 0.55, and a hop |
| Columns everywhere: 3x4 to 1x4 (`MEMORY_PRICE = 0`) | 72.9 | 32 | 1,355 | 0.51, and a hop |

The last row takes 3 GiB more on each host to fault in, and its shards no longer fit after the loss of a third of the hosts. So a further
strategy prices commits, limits those of a pooled shard, and requires 1% of the step for 1% of memory. It gives the fourth row.

**That plan was measured** on 64 machines with 14% steal time: 40.9 MB per host and step, or 80 kB per sample, with the reference's digests. But its block sums
queued behind the moved rows, and all replies waited for them: about 43 ms of a step of 370 in one launch, and up to 100 of 445 in another. Its column shards also took 92 ms of
CPU time per host and step for block sums and updates. The third row has 6% more bytes and neither cost. So the planner also tries the finest cut without
columns that has at most one shard per host, and charges relocated plans with block sums 13% of the link's time on 64 hosts, falling to 0 on 4.
Columns still win where they save more, as on 32 and 128 hosts. **The two plans were not timed against each other.**

Charging that wait in the cost model itself failed. For all plans, it gave up the balance of work with 16 million rows on 64 hosts (1.3 to 1.4 times
the mean). For relocated plans only, it made `requests` decline relocation, and send 37 kB instead of 27.

| Change | Its own gain |
|---|---|
| Relocated rows count for the commits and disks of the hosts that use them | None by itself. The model had charged their owners |
| One row block per host | 88.7 to 83.4 kB |
| The strategy with columns, and block sums per row | 88.7 to 83 kB |
| Block sums per bag | 83 to 78.5 kB for that strategy. Measured on 12 hosts with two column blocks: 66.59 to 66.15 kB (predicted: 0.31 less), with equal digests |
| Commits as a resource of the placement | With columns, the fullest commit falls from 39.6 to 32.7 MB. Weights of 4 and 16 were alike, and 1 gave 34.3 |
| Shards move to make room for the relocation pool | With the new placement, one full host of the stationary plan had prevented relocation in all 13 candidates |
| Up to four more candidates are relocated and ranked again | `low_skew` on 64 hosts: 0.256 to 0.216 s. With the new candidates, the search takes about 0.6 s longer |
| Relocated shards level the memory of a full cluster | The fullest host has 20.8 GB of shards instead of 23.3. Until rows have spread, the busiest owner sends 22.9 MB per step of replies and untrained rows instead of 19.5 |

Predicted steps of new plans relative to the old ones, both by the new model: `marketplace` with the full share of each host 0.97, 0.95, 0.93 and 0.89 on
8, 16, 32 and 128 hosts; six other workloads on 64 hosts 0.85 to 0.98. On 4 hosts `marketplace` keeps its cuts, and six others have 0.94 to 1.00
at 1 and 5 Gbit/s, except `multihot` at 1 Gbit/s with 1.03.

**Column shards cost CPU time.** On a busy machine, the owner of a 1x4 shard spent about 100 ms per step in its tasks, and that of a 4x1 shard 30.
Half is indexing, a step ahead. The rows that the next step reads also wait for one more hop.

**Wrong guesses:** that the fewest bytes would be fastest, although the second row has 16% fewer and is the slowest; and that late updates had made the hop cheap.

### Block sums per bag

A row that only one bag uses in a step has that bag's gradient, and so the same sums of squares as the bag's other such rows. The owners of a row block
number these groups alike without a message, and compute and send one sum per group.

They agree only on requests from hosts that own no column of the block. An owner lists its own lookups per bag even where its requests are per row (replicated
rows, and bags of over 16,384 IDs), and relays merge requests. So those rows remain groups of one: 6% of the bags on 64 hosts, but all of them
with four column blocks on 4 hosts.

### Repairs

Column shards were repaired badly: a lost one went to one survivor whole, and a repair that lacked memory dropped relocation or all shards.
A repair now also tries to cut a row block with all its columns, prefers a smaller snapshot buffer to the loss of relocation, and merges the columns of
tables before it starts over. The pool is also sized after the location tables now. It had taken their memory, so that relocation no longer fitted.

The most GB that a survivor loads, for three sets of lost hosts, and for one set with the fourth row's columns:

| Hosts left | The old plan | The new plan | With columns | Step, s: old; new |
|---|---|---|---|---|
| 63 | 0.4 | 0.4 | 0.4 | 0.63; 0.60 |
| 56 | 3.5 to 5.1 | 3.0 to 3.3 | 4.1 | 0.69; 0.65 |
| 48 | 7.2 to 8.0 | 6.9 to 8.4 | 7.5 | 0.94; 0.75 |
| 45 | 8.9 to 9.3 | 7.7 to 9.7 | 8.1 | 0.97; 0.77 |
| 43 | 9.7 to 10.1 | 9.2 to 9.5 | 12.0; without merging, 25 | 0.99; 0.95 |

Without level memory, the new plan had up to 11.9. A repair takes 0.2 to 1.0 s to plan instead of 0.1 to 0.4.
With columns everywhere and without the rules, one lost host put 6.6 to 15 GB on one survivor. No recovery of that size was timed.

### Not built

| Idea | Gain | Objection |
|---|---|---|
| Entropy coding | Measured on the reference's vectors: 23.1 bits per gradient value instead of 24 (`mlp`: 23.5), and 15.5 to 15.7 per weight instead of 16. No value is zero | 3% for an ideal coder. The slow links are those that lack CPU time |
| Regenerate a row that has its seeded value, instead of moving it | 56% of the moves in 160 steps, which is 14 kB; 4% of them in 16,000 steps | It would speed up a short benchmark, and not a night |
| Differences for the rows that over 32 hosts use | About 100 bytes for each of 8 replies | 1%. Their gradients cross in any case |
| The factors of a `deepfm` sample instead of its gradients | None | A sample has 9 factors of 32 bits per value, but on average about one gradient per destination on 64 hosts, and under 15 on 4, of which many are summed with others |
