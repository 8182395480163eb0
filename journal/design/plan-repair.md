# Repairing a plan instead of searching

## Problem

Release 0.3.0 searched after every change of members, if only to compare. On 1,000 one-core hosts
training waited 21 to 32 s for that, once for the same members. A lost `pooled` table went to one
survivor whole: on 8 hosts of 2 GB, one received 1.1 to 1.3 GB where an even share is 0.3.

## Design

| Case | Plan | Why |
|---|---|---|
| As many hosts | The previous one, after a check of memory and disk | Relocated rows can then stay in their slots |
| Fewer | Lost shards are cut and placed, and nothing else changes | A host keeps a shard in memory only if its rectangle is unchanged |
| Lost hosts return | The plan before the loss, from the coordinator's cache | It undoes the cuts |
| More | Only joining hosts receive shards. A quick search decides whether to start over | Training continues during this search |

Schemes, replicas and relocated tables are no longer chosen again in a recovery. If that leaves a poor
plan, the [review](plan-changes.md) finds out within about a minute, while training runs.

[link-bytes.md](link-bytes.md#repairs) has the later rules for column shards.

## Time

`create_plan` for 3.8 billion rows of `marketplace` on 996 hosts. One pinned core of each of three
otherwise idle virtual machines, two alternating runs each: median (range) in seconds.

| | 0.3.0 | Now | Predicted step, 0.3.0; now |
|---|---|---|---|
| First plan | 4.0 (3.0 to 6.4) | 2.0 (1.3 to 3.0) | 0.833; 0.836 |
| The same members | 1.1 (0.8 to 2.0) | 0.06 (0.03 to 0.10) | the same |
| A spare | 1.4 (0.9 to 2.5) | 0.06 (0.03 to 0.09) | the same |
| 10% lost | 1.4 (0.9 to 2.4) | 0.15 (0.09 to 0.26) | 1.055; 1.058 |
| They join again, without the cache | 1.3 (1.0 to 1.9) | 0.7 (0.5 to 1.2) | 0.846; 0.865 |

So the search was only a fifth of the 22 s on the real cluster. The rest must have been the imports of
its process, the calibration, and a core that it shared with over 1,000 threads. A repair now runs in a
thread, without those imports. These times were not measured in a running cluster of that size.

Of the first plan's time, 70% were swaps for all five strategies. Ranking the strategies without any
swap took 1.8 s instead of 4.2 on the development machine, but picked a plan that was 2.4% slower. With
200 swaps each it takes 2.5 s and picks the right one. Building the shards' shapes for all tables at
once, instead of table by table, halved a repair (0.41 to 0.19 s).

## Spreading a lost host

Received GB of the seven survivors, for 32 million rows on 8 hosts:

| | Received |
|---|---|
| 0.3.0 | 0.1, 0.1, **1.3**, 0.1, 0.2, 0.1, 0.1 |
| Cuts of at most an even share, and received bytes as a term of the placement | 0.3 each |

For 4 billion rows on 64 hosts, the busiest survivor receives 0.7 to 1.0 GB of 17 to 50.

The price is traffic: each part of a pooled shard sends a vector per bag, for the rest of the job. On 64
hosts it was up to 2%. The limit of 3% per recovery is a judgment, not a measured optimum: the saved
pause equals that loss after a few minutes, so the cut pays only because hosts usually return.
Column cuts would add fewer bytes, but all row blocks of a table share their column boundaries.

A rejoin by moves alone does not undo the cuts. After three losses and rejoins the hosts held 1.2 to
2.8 GB instead of 2.1, which is why the coordinator keeps the earlier plans.

## Choosing the cuts

The limit of 3% was wrong for jobs with a few large pooled tables. An uncut table gives one survivor all of its work too, which slows
the step more than the added vectors do. Predictions for 4 million rows per host of 2 workers at 5 Gbit/s, as the most received GB
and the step time relative to that before the loss:

| Job, hosts | Even share | Limit of 3% | 10% | None |
|---|---|---|---|---|
| `long_bags`, 8 | 0.57 | 3.99, 1.57 | 1.33, 1.18 | 0.57, 1.17 |
| `long_bags`, 4 | 0.77 | 2.00, 1.42 | 1.02, 1.38 | 0.78, 1.34 |
| `multihot`, 8 | 0.47 | 3.23, 1.15 | 1.08, 1.10 | 0.48, 1.20 |
| `mixed`, 8 | 0.22 | 1.45, 1.25 | 0.48, 1.14 | 0.24, 1.17 |

No one limit is best, so a recovery builds the plans for 3%, 10% and 30%, and takes that with the highest rate over its pause and the
next 300 s. Equal cuts are placed once. A repair of `marketplace` for 4 to 256 hosts takes 0.06 to 0.26 s. These plans were not run.

## Open

- A lost column block whose row block has surviving columns moves whole: 2.6 GB on 1,000 hosts, where the
  even share is 0.3. Cutting it would change the survivors' rectangles. `ShardStore` would have to keep a
  part of a shard.
- A new coordinator has no earlier plans. Storing one in the commit would fix that.

## Details of the implementation in 0.5.0

### After a change of membership

| Change | New plan |
|---|---|
| The same hosts, or new hosts instead of lost ones | The same plan, if each new host has the memory and disk for it |
| Hosts are lost | The survivors keep their shards. The lost shards are cut so that each survivor receives about the same bytes |
| Lost hosts return, or are replaced later | The plan before the loss, if the coordinator has not changed. The survivors only drop shards |
| Other hosts join | They take whole shards from the busiest hosts. The planner starts over only if the result would be 20% slower than a new plan |

A cut of a `pooled` shard adds a vector per bag, so a recovery compares cuts with up to 3%, 10% and 30% more
traffic by their rate over the pause and the next 5 minutes. A lost column block moves whole if another block of its rows survives. If the repaired plan
does not fit, the planner starts over.
