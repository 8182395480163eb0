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
