# What each exchange choice gains

## Problem

The planner combines deduplication, pooling, host aggregation, column splits, hot rows, packing and
relocation. A combined figure does not say which of them deserve their code.

Measured with `benchmarks/planner/accuracy.py --suite gains`: interface bytes and median step time,
one run each, on an otherwise idle AMD EPYC (family 25), before the socket loops and task dispatch
left the interpreter. Links are 1 Gbit/s.

## Each choice by itself

`marketplace` with 16 million rows on 4 hosts of 4 workers. Relocation is off unless it is named.

| Plan | kB per sample | Step, ms | The change by itself |
|---|---|---|---|
| One packed vector per lookup (computed, not run) | about 185 | | |
| Deduplication only | 108.9 | 909 | **Deduplication** saves 41% of that |
| Pooling only | 78.8 | 664 | **Pooling** saves 57% |
| The better scheme per table | 67.6 | 569 | 14% fewer bytes than the better single scheme |
| Deduplication per worker (`direct`) | 78.9 | 665 | **Host aggregation** saves 14% of the bytes and of the time |
| 64 hot rows in every table | 73.0 | 622 | They cost 8% |

Column splits and hot rows are for tables that must be spread over many hosts. On 16 hosts of one
worker, with 4 million rows:

| Plan | kB per sample | Step, ms | Busiest worker's CPU / mean | The change by itself |
|---|---|---|---|---|
| `long_bags` (8 pooled tables), `table_wise` | 30.7 | 266 | 1.82 | |
| `column_wise` | 37.7 | 385 | 1.24 | **Column splits** balance the work, with 5% fewer bytes than row splits, but are the slowest plan |
| `row_wise` | 39.7 | 304 | 1.20 | |
| `multihot`, every table pooled and split by rows | 45.2 | 159 | 1.16 | |
| The same with 64 hot rows per table | 41.3 | 171 | 1.20 | **Hot rows** save 8% of the bytes and cut the busiest host's row count from 1.23 to 1.08 times the mean, but take 8% longer |

These hosts have one core each and are limited by it. Each column shard indexes every ID again, so
the agents' CPU time rose from 77 to 123 ms per step. Column splits gain where the link or memory is
the limit: with 4 billion rows on 64 hosts, a plan with them was predicted to send 130 kB per sample,
and one with row splits only 142.

## Earlier runs with 2 million rows

4 hosts of 2 workers, on cores shared with other work (load average 13 to 60).

| Plan | kB per sample | Step, ms | The change by itself |
|---|---|---|---|
| Deduplication only | 79.1 | 674 | A smaller table repeats more rows |
| Pooling only | 67.7 | 576 | |
| The better scheme per table | 53.9 | 461 | 20% fewer than the better single scheme |
| Deduplication per worker (`direct`) | 62.0 | 525 | Host aggregation saves 13% with 2 workers |
| Every table split by columns | 55.7 | 521 | Costs 3% of bytes, and CPU time |
| Every table split by rows | 60.6 | 520 | Costs 12% |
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

It then needed a link time of 2.2 times the workers' time, and a predicted gain of 12%. That ratio
only made up for a cost model that did not know the hosts' speed. With measured kernels the model
predicted a tie at 5 Gbit/s on the slower machine, and the runs took 179 ms with and without
relocation. Only the predicted gain of 12% remains, which also pays for its memory and its slow
steps before a commit.

## Relocation pays only for rows that are reused between commits

A move saves one transfer, and the return before a commit costs about 1.8 (no row leaves its home
during the returns). The largest tables fill most of the guest pool, and use a row about twice per
interval. Predictions for `marketplace` at 1 Gbit/s with commits every 60 s, commits included:

| A table must save | kB per sample | Guest rows per host | Memory of 4 hosts, GiB |
|---|---|---|---|
| No relocation | 83.8 | 0 | 15.9 |
| Anything before its returns (the first rule; measured: 69.8 kB) | 70.5 | 939,000 | 19.4 |
| 0% after its returns | 70.8 | 862,000 | 19.2 |
| 5% | 71.4 | 656,000 | 18.6 |
| 10% | 72.1 | 511,000 | 18.2 |
| 20% | 74.8 | 252,000 | 17.4 |

The rule is 8%. The pool is also sized for one commit interval now. It had been sized for all rows
that the job ever trains, which in a long job took 80% of the free memory for nothing.
