# Jobs beyond 32 bits, and ten times the usual size

## Problem

The first job at full size showed a failure that no small test had. These had never run: a table above 2^31 rows, stripes above 2 GiB,
messages above 4 GiB, and a change of plan after a shift of the hot IDs. Nor had anyone checked that each phase is linear in each size.

All runs used the real commands on 4 cores of a shared machine with 125 GB, of which they could use 40 GB, and 18 GB of disk. Other work, also of these runs,
competed for the cores. **The times are upper bounds, and differ by up to 3 times between equal runs.** The scripts are in `benchmarks/limits/`.

They showed no wrong result and no overflow. A reading of the 32-bit fields of requests, frames, chunks and the bookkeeping found none either. Three smaller bugs were fixed:
[a quadratic export](../bugs/quadratic-commit-export.md), [a limit that the planner lacked](../bugs/planned-buckets-above-the-limit.md) and [an exit status](../bugs/oversized-step-status.md).

## A table above 2^31 and 2^32 rows

`large_table` trains rows of one float. Its IDs, or their positions, are next to 2^31, 2^32 and the bounds of shards, or differ by exactly those amounts.
It trains 8 steps, 8 more with another host count and a killed host, and 8 with a third count.
The model is a logistic regression, which the script also computes in float64, from its own implementation of the seeded values.

| Option to fit the memory | Outcome |
|---|---|
| The unchanged product | Not run. With 24 bytes of bookkeeping per row, 2^31 rows need 60 GB |
| No early population of the bookkeeping | Exceeded 36 GiB after the killed host, since a restore writes the version and the hash of every retained row |
| Also release the pages that it has filled with zeros (`--sparse-bookkeeping`) | Chosen. It is a fault handler that changes only residency and the planned bytes. 2^32 rows also needed `commit.buffer_fraction = 0.02` |

| | 2,155,872,256 rows | 4,303,355,904 rows |
|---|---|---|
| IDs; at or above 2^31; 2^32 | 2,880; 213; 0 | 3,290; 1,856; 210 |
| Hosts of the three runs | 1, 4, 2 | 3, 4, 2 |
| Their seconds; largest peak | 42, 57, 51; 20 GiB | 74, 99, 101; 29 GiB |
| Commits with the reference's digest | All | All |
| Largest error of a row in the exports of `train` and of `export` | 1.4e-8 | 1.8e-8 |
| Of a score of `predict` | 3.5e-8 | 3.4e-8 |
| Of `ServingModel` | 3.5e-8 | Not run: no disk space |
| `verify` of the commit; `export` | 27 s, 0.6 GiB; 45 s, 0.6 GiB | 70 s, 0.5 GiB; 212 s, 0.5 GiB |
| Warm start | Not run | `reference` loaded the export and had its digest. A shortage of the machine's memory ended two attempts of `train` |

Not run: a dynamic or a replicated table of this size, whose directory or replicas do not fit.

## Large files and messages

`large_buffers` has these cases. Each job ended with the reference's digest.

| Case | Size | Result |
|---|---|---|
| `stripes` | A segment of 4.49 GB, with three stripes of 2.25 GB | After the loss of the full copy and a data stripe, the restore took 23 s. Training continued, and `verify` passed before and after |
| `snapshot` | A local snapshot of 4.63 GB | After all processes were killed, the job resumed from it |
| `vectors` | 4.25 GiB of replies and of gradients between two hosts, in one round | 9.135 GB crossed the link in each step. The peak was 31 GiB |
| `calls` | 2^31 + 1 and 2^32 bytes | Equal checksums |

## Beyond the limits

| Input | Refusal, with status 2 | After |
|---|---|---|
| 2^40 + 1 rows; 2^31 - 1 bags per batch | By the job file's validation | 2 s |
| 2^31 rows with `table_wise` | By `plan`, with the remedy | 10 s |
| 2^40 rows on one host of 64 GiB | By `plan`, with the host count. 512 hosts of 128 GiB get a plan in 14 s | 18 s |
| 2^31 dynamic rows on one host | By `plan`, since the fix | 10 s |
| Over 2 GiB of samples for one host (`samples`) | In the first step, since the fix | 73 s |
| A call of 2^32 + 1 bytes | An error at the sender, before any byte is sent. No job that makes one is known | |

## A shift of the hot IDs

`hot_id_shift` has 4 hosts at 20 Mbit/s, or 40 without a fault. 98% of the lookups go to 32 rows, and after step 100 to 32 others. The plan must replicate 32 rows of a pooled,
row-wise table. Every commit of every run had the reference's digest. The new plan was predicted to send 300 bytes per sample, and the first one 1,930 on its mixed sample.

| Fault | The review chose a new plan at step | What followed |
|---|---|---|
| None | 1,025 | |
| A member is killed at the decision | 395 | The repair had the new hot rows |
| The coordinator is | 329 and 575 | Its successor had the first statistics, and decided again |
| A worker is | 385 | No step was repeated |
| A member is killed in the new plan's restore | 816 | `recovery_count` stayed 0, since that fault interrupted no training |
| And in its first step | 905 | |

The decision took 100 to 250 s, with tasks 5 to 13 times slower than their calibration in the run without a fault. With no forced choice and a shift to uniform IDs, the job saw the drift,
searched at least four times and kept its plan, so that case shows nothing about a change.

## Lowered thresholds

`tests/cluster/test_low_thresholds.py` lowers 81 constants in every process, through an import hook, and compares with the unchanged reference. One job has a dynamic table, row and column shards, replicas,
the grid, a killed host, a lost disk, relocation, `export` and `predict`. A second has deferred weight gradients. Both passed ten times in a row on loaded cores.

| Left out | Why |
|---|---|
| Those that kernels read: `SCANNED_ROW_COUNT`, `MAX_CACHE_SLOT_COUNT`, `MAX_SCANNED_BLOCK_COUNT`, `MIN_PAGE_WALK_STRIDE` | The shared cache would keep the lowered value. A second test refuses such an entry |
| `MAX_MEAN_GROUP_SIZE`, `HOSTS_PER_COORDINATOR_HOST` | Two groups with stripes need 8 hosts, and a dedicated coordinator a fifth. Four already take 2.5 GB |
| Those of compilation, and `MIN_DEFERRED_WEIGHT_COUNT` | They select other arithmetic, in the reference too. Lowering the latter kept the digest of one model on one CPU |
| `MAX_SENT_REGISTER_COUNT`, `MAX_BIN_COUNT`, `MIN_EXTENT_ROW_COUNT` | They change an estimate or the shuffled order. The first lowered `distinct_id_count` by up to 42% |

Lowering `MAX_TRANSFER_BYTES` below `BLOCK_BYTES`, from which it is derived, made each repair fail. The job rewrote those rows and kept its digest. The test now lowers `BLOCK_BYTES`.

## Ten times the size

`growth` trains on 4 hosts, resumes on 3 after a lost disk, and runs the other commands. Each cell has the usual size, and then ten times that. Times are seconds.

| | 10 million rows of 8 floats | 2,000 files, and their samples | 600 tables, and their rows | 16,384 samples per step | 100 steps with a commit each |
|---|---|---|---|---|---|
| Launch | 30; 19 | 13; 22 | 13; 16 | 17; 21 | 17; 20 |
| Median step, ms | 85; 70 | 47; 98 | 107; 822 | 64; 391 | 179; 237 |
| All steps and commits | 3.3; 2.2 | 2.3; 32 | 3.2; 21 | 2.0; 12 | 22; 287 |
| Export of `train` | 0.8; 2.4 | 0.1; 0.7 | 0.7; 6.3 | 0.2; 0.5 | 0.6; 0.6 |
| Restore | 0.6; 1.2 | 0.5; 0.4 | 0.6; 4.3 | 0.4; 0.2 | 0.6; 0.5 |
| `export` | 4.0; 7.3 | 3.3; 5.1 | 3.0; 14 | 8.4; 3.1 | 4.8; 11 |
| `evaluate` | 7.2; 4.8 | 13; 58 | 4.5; 42 | 13; 14 | 11; 11 |
| `predict` | 8.4; 5.7 | 14; 47 | 5.1; 33 | 15; 12 | 11; 6.4 |
| CPU time of `train` | 46; 58 | 40; 92 | 41; 90 | 38; 52 | 52; 277 |
| GiB of `train` | 3.2; 8.7 | 2.2; 2.3 | 2.7; 6.7 | 2.5; 3.6 | 2.3; 2.5 |
| GiB of its resume | 2.5; 11 | 1.5; 1.6 | 1.6; 3.1 | 1.6; 2.0 | 1.5; 1.5 |
| GiB of `export` | 0.5; 0.6 | 0.1; 0.1 | 0.1; 0.3 | 0.1; 0.1 | 0.1; 0.1 |
| GiB of `predict`, with mapped files | 1.0; 4.2 | 0.5; 0.6 | 0.8; 2.5 | 0.5; 0.6 | 0.4; 0.6 |

These are single runs, and fixed costs dominate many small ones, so they would miss a small quadratic term. Three ratios were near or above 10:

| Ratio | Second look |
|---|---|
| Steps and commits, 13 | Other load differed. In another run of 1,000 commits, the agents' CPU time per commit was 159 to 191 ms in each hundred, with no trend |
| Steps with 20,000 files, 14 | The large run had ten times the steps, and shared its cores with `large_table`. On 2 hosts, the first 22 steps took 341 and 249 ms of CPU time each with 2,000 files, and 263 and 275 with 20,000. Over 200 steps they took 226 to 248 ms and 251 to 275, but only the first of the small job's ten epochs counts input statistics |
| `evaluate` with 6,000 tables, 9 | The CPU time of `load_model` grew from 0.03 to 0.7 s, and that of `predict` from 0.05 to 1.0 s. Their profiles have only linear work, so cache misses and garbage collection are the likely cause. PyArrow's own read grew 17 times |

## Still superlinear, or unplanned

- Each shard of a [grown table](warm-start.md) reads the whole table in a warm start. With 4.3 billion rows on one host, that had not ended when a shortage of memory stopped it, 230 s after the launch.
- The plan omits the restore's flags, 1 or 2 bytes per row, and the snapshot buffer's stack, 4 bytes per slot. The part of that buffer that is not resident covers them,
  except for rows of a few floats. With one float, the first run had 12.7 GiB for 8 GiB of rows.
