# Row relocation

The first sections describe 0.2.0. Rows no longer return: see [relocated-commits.md](relocated-commits.md).

## Problem

With `dedup`, a row that one host needs crosses a link twice, as a value and as a gradient. If it
moves there instead, it crosses once. Commits, restore and the digest are all indexed by shard.

## Options

| Option | Outcome |
|---|---|
| Commits follow the row to its holder | Rejected on paper: files, dirty marks, row hashes and restore would all need a row directory |
| Hand a row from its user to its next user, known from the lookahead | Rejected on paper: rows are reused after about 19 steps at this size and far later at full size |
| Guests in a write-back pool, all returning before a snapshot | Chosen. The commit layer did not change, and a failure just drops the pools |

A row's home decides all its moves and owns a quota of each holder's slots, so hosts never negotiate.
The price is one more transfer per guest and commit, spread over several dozen steps. In the drain
the steps are slower, and a requested commit starts that much later.

## Results

`marketplace` on 4 hosts. Step times are medians of single runs on a contended machine.

| Variant | kB per sample | 5 Gbit/s, ms | 1 Gbit/s, ms |
|---|---|---|---|
| No relocation | 67.5 | 155 | 568 |
| Every move before any reply | 54.7 | 183 | |
| Late moves only for rows with one user, so replies need not wait (current) | 57.2 | 162 to 175 | 453 |
| No row with several users moves; moves sent at once, or after the last micro-batch | not recorded | 179, 178 | |

The 1 Gbit/s figures are from another machine (EPYC family 25); the first is a short run.

It wins by 20% where the link is the only limit, and keeps the link 97% busy, because early moves
fill every gap. It loses at 5 Gbit/s on these hosts: it adds about 40 ms of CPU per host and step
(directory 13, installing rows 13, queries and locations 10, indexing 5) to cores that were already
short. We had predicted 110 ms. The planner therefore requires the link to take 2.2 times as long
as the workers, and memory for the pools (about 2 GiB here in total).

## What went wrong

- In the first variant no reply could be encoded until the slowest host's late moves had arrived and
  were installed, 55 ms into the step.
- With the queries and requests at the lowest priority, a step's index was ready so late that its
  early moves missed the gaps that they were meant to fill. They are 2% of the bytes and now go first.

## Choosing the host of a shared row

Simulated vector transfers per sample, for the 580 `marketplace` tables with one ID per bag on 4 hosts.
Without relocation there are 131.1. The byte counts are from runs.

| Policy | Transfers | Measured |
|---|---|---|
| A row with several users does not move if the previous step used it (0.2.0) | 91.6 | |
| It moves, and replies wait for all moves | 88.5 | 1.2 kB less |
| And a row that must move goes to a user of the next step | 87.7 | |
| **And a holder that uses the row passes it to such a user** | 86.0 | 0.9 kB less, with the previous line |
| The same with 8 later steps | 85.1 | Not built |

Waiting for all moves had lost in 0.2.0. With the task graph, the next step's early moves fill that
wait: steps took 99.5 ms instead of 100.7 at 5 Gbit/s. Passing a row on is free, because the move
replaces a reply, and the former holder reads its vacated slot, which stays reserved for one more step.
The manager uses the next step's queries only if they have arrived, since no choice changes the model.
Byte counts can therefore vary slightly between runs.

## Relocation at 5 Gbit/s, with the task graph

One run each on 4 hosts of 4 workers, before the last policy. Relocation now wins here too.

| | Step, ms | kB per sample | Worker time per sample, us | Of which sockets |
|---|---|---|---|---|
| Without | 118.5 | 67.5 | 360 | 157 |
| With | 99.5 | 51.9 | 347 | 100 |

Queries, decisions and orders take 12.5 ms per host and step, for 87,000 queries. Branch-free versions
of four of their kernels measured the same within the noise, and were not kept.

## Mixed widths and many hosts

Each class of width, learning rate and weight grid has its own slots. `mixed`, with forced relocation, sends
10.5 kB per sample instead of 12.3, and its steps take 92 ms instead of 103 at 1 Gbit/s (one run each).

The limit of 128 hosts came from a header of `4 * host_count` counts in each message. An order now has
its kind and peer in its own 32 bits, and the answer to a query is also the order to receive the row.
A test checks the orders of 150 hosts in one process.

Wrong guess: that this would suffice. On 64 hosts the planner still predicted a loss, 175 kB per
sample against 135, because rows had to use the control route, which is the two-hop grid there. Now
only queries and orders do. Predictions for 4 billion rows at 5 Gbit/s, not measured:

| Hosts | Without: kB; ms | With: kB; ms |
|---|---|---|
| 64 | 135; 244 | 102; 193 |
| 256 | 156; 313 | 125; 313 |

## The manager's CPU time

`plan_step` took 85 ns per query, on one core of a busy EPYC of family 26, for 4 hosts and 16 million rows with skewed
queries. The variants ran alternately and gave equal orders.

| Change | ns per query |
|---|---|
| `decide_moves` lists the moved rows first, prefetches their entries, and has no division per row | 19.6 to 12.1 |
| Entries are prefetched 64 queries ahead instead of 16 | 32.4 to 27.9, in two kernels |
| `write_orders` without branches | 25.0 to 24.9. Not kept |

## Details of the implementation in 0.5.0

### Row relocation

there. A row that one host needs then crosses a link once instead of twice.

- Each row of a relocated shard is a *slot* for any row with the same width, optimizer settings and
  initializer scale. A pool adds spare slots for about three steps' moves. Without a free slot, a row
  stays where it is and is served as usual.
- Each host *manages* an equal share of all slots, and decides every move among them. Of several hosts
  that use a row, it prefers one that also uses it in the next step.
- Each host commits the rows that it holds, and evaluation looks up their locations, so either can
  follow any step. A restore leaves the rows on those hosts. An export
  reloads them into their shards from the last commit.
- It applies to `dedup` tables with `sgd` or `rowwise_adagrad`, without replicas or column shards, and
  to at most 2^28 rows per host.
