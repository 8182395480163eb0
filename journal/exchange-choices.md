# What each exchange choice gains

## Problem

The planner combines deduplication, pooling, host aggregation, column splits, hot rows, packing and
relocation. A combined figure does not say which of them deserve their code.

Measured with `benchmarks/planner_accuracy.py`: interface bytes and median step time, 4 hosts of 2
workers, 2 million rows, one run each, on cores shared with other work (load average 13 to 60).

## `marketplace` at 1 Gbit/s

Every row but the last two has relocation off.

| Plan | kB per sample | Step, ms | The change by itself |
|---|---|---|---|
| One vector per lookup (computed, not run) | about 185 | | |
| Deduplication only | 79.1 | 674 | 57% fewer bytes than that |
| Pooling only | 67.7 | 576 | 63% fewer |
| The better scheme per table | 53.9 | 461 | 20% fewer than the better single scheme |
| Deduplication per worker (`direct`) | 62.0 | 525 | Host aggregation saves 13% with 2 workers |
| Every table split by columns | 55.7 | 521 | Costs 3% of bytes, and CPU time |
| Every table split by rows | 60.6 | 520 | Costs 12% |
| 64 hot rows per table | 58.4 | 501 | Costs 8% |
| `grid` route | 71.8 | 610 | Costs 33% on 4 hosts |
| No packing | 70.5 | 608 | Packing saves 24% |
| Relocation | 46.4 | 400 | Saves 14%, before the guests return for a commit |
| Relocation with 3 rounds, and with 1, instead of 8 | 46.6, 46.4 | 411, 484 | Rounds save 17% of the time |

## Splits pay only through balance or memory

| `multihot` at 1 Gbit/s | kB per sample | Step, ms |
|---|---|---|
| Automatic (the longest bag split) | 13.7 | 165 |
| `table_wise` | 13.1 | 161 |
| `column_wise` | 14.6 | 176 |
| `row_wise` | 18.5 | 181 |
| `dedup` for all, relocated | 45.3 | 377 |

On 4 hosts, column splits gained nothing in any run. Where a pooled table must be split, they are
the cheap way: 11% more bytes against 41% for rows on `multihot`, and 3% against 12% on
`marketplace`. On 16 and 64 hosts they cut the predicted work of the busiest host from 1.12 and 1.6
times the mean to 1.01 and 1.11 (plan-search.md). On `long_bags` (120 IDs per bag) both splits cost
26% more bytes than whole tables.

## Hot rows rarely pay

After deduplication a hot row costs one reply per host that uses it. A replica costs one copy for
every host, unpacked, and the gradients still cross. So replicas save bytes only for a frozen table,
or when they empty a pooled bag's part in a row shard. The first planner replicated 160 rows of
`marketplace` for a predicted 0.3%, and on 64 hosts its replicas lost 1.4% to `hot_rows = 0`. Now a
replica must save 4% of its table's cost, and the whole plan must beat those without replicas. On
`multihot` at 5 Gbit/s, automatic and `hot_rows = 0` both sent 14.4 kB.

## Relocation needs idle cores

It was first chosen whenever the link was the limit and the predicted gain exceeded 4%. Three
results contradicted that:

- On 4 hosts of 4 workers at 5 Gbit/s, steps took 160 to 175 ms with it and 155 without.
- The 1 Gbit/s pair above, run earlier at a load average of 70, took 524 ms with it and 508 without.
- On 16 real hosts one run with it reached 27,400 samples/s, against 32,000 to 37,000 without. The
  cause is not known.

It now needs a link time of 2.2 times the workers' time, and a predicted gain of 12%.
