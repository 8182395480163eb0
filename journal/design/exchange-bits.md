# Fewer bits on the link, with one digest

## Problem

At 5 Gbit/s, `marketplace` sends 67.6 kB per sample, and sockets take 159 of the workers' 377 µs per
sample. Other systems convert messages to 16-bit floats. What gets rounded then depends on the plan:
a row under `dedup`, a partial sum under `pooled`, and nothing on the row's own host.

## Options

A `dedup` plan sends rows and a `pooled` plan sends sums, so both must be rounded under every plan.
The question was which scale a value is rounded against. Only the last option was built.

| Scale | Outcome |
|---|---|
| None: store the weights in 16 bits | Rejected on paper: small updates would be lost |
| Each value's own exponent, as in fp16 or bf16 | Rejected on paper: 8 bits leave 4 of precision, and an exact partial sum needs the whole exponent range |
| One adaptive grid per table | Rejected on paper: it is the cheapest per row, but needs another reduction and new state in commits and exports, and hot rows would set the grid of cold ones |
| The largest value of the row | Impossible: a column shard sees only its columns |
| The largest value of each block of 32 columns | Chosen: no plan divides a block. It costs a quarter of a bit per value |

Gradients needed no new rule. They are rounded where they are computed, and only the bit count changed.

- The grid is chosen from the maximum after rounding. Otherwise a maximum that rounds up to a power of
  two needs another bit, and a second rounding gives another result. Since rounding is idempotent, a
  requester need not know whether a reply was finished.
- Adding and subtracting `1.5 * 2**23` grid units rounds in two instructions, and the intermediate
  float has the integer in its low bits. That limits the setting to 23 bits.
- The maxima of the four blocks of a 128-column row share one reduction tree.
- Partial sums stay lossless. The packed encoding got widths below 24 bits for them. Commit files and
  jobs without the setting keep the minimum of 24, so their bytes did not change.

## Results

`marketplace`, 4 hosts of 4 workers, 5 Gbit/s, no relocation, single runs of 150 steps on a shared
machine. Times are µs of a worker per sample.

| Bits | kB per sample | Median step, ms | Sockets | Replies | Gradients | Pooling and model | Updates |
|---|---|---|---|---|---|---|---|
| Default | 67.6 | 118.3 | 159 | 23.9 | 17.3 | 98.8 | 34.9 |
| 16 | 44.7 | 82.7 | 96 | 19.0 | 14.3 | 94.6 | 31.9 |
| 8 | 24.4 | 70.1 | 43, without the standby poller | 18.2 | 13.5 | 96.2 | 32.0 |

Those step times are 34,600, 49,600 and 58,400 samples/s. They were not measured again for 0.5.0.

We expected the rounding of every row to make pooling slower. It does not show: the kernels write and
read fewer bytes, and a rounded reply needs one pass where the lossless encoder needs three.

docs/exchange-bits.md has the quality table. Down to 8 bits no change exceeds the spread of 3 seeds.
The two real data sets are too small to show a loss even at 4 bits, so they are weak evidence. On 5
million synthetic samples, 4 bits lose 0.0002 of AUC, twice the spread. Elementwise Adagrad and Adam
amplify the error of small gradient elements, and their quality was not measured.

## What went wrong

The traffic test first gave 8 bits 63% of the bytes of 16. Its model had dead ReLU units, and the
encoder sent a gradient of zeros as float32. Messages of a job with the setting now pack zeros.

## Under faults

With 16 bits, 7 jobs of the [fault injection](../../docs/fault-testing.md) (`--exchange-bits 16`) had 86 faults, and
all 557 commits had the reference's digest.

## Details of the implementation in 0.5.0

### Quality

Means of 3 seeds. The spread is the largest value minus the smallest. The change is relative to the
default arithmetic.

| Data | Bits | AUC | Spread | Change | Log loss | Spread | Change |
|---|---|---|---|---|---|---|---|
| criteo | default | 0.73343 | 0.00386 | +0.00000 | 0.47259 | 0.00117 | +0.00000 |
| criteo | 16 | 0.73345 | 0.00386 | +0.00002 | 0.47257 | 0.00117 | -0.00001 |
| criteo | 12 | 0.73320 | 0.00342 | -0.00023 | 0.47279 | 0.00107 | +0.00020 |
| criteo | 8 | 0.73286 | 0.00353 | -0.00057 | 0.47283 | 0.00197 | +0.00025 |
| criteo | 4 | 0.73289 | 0.00200 | -0.00054 | 0.47269 | 0.00113 | +0.00011 |
| movielens | default | 0.78215 | 0.00211 | +0.00000 | 0.55546 | 0.00221 | +0.00000 |
| movielens | 16 | 0.78188 | 0.00183 | -0.00027 | 0.55574 | 0.00209 | +0.00027 |
| movielens | 12 | 0.78231 | 0.00215 | +0.00016 | 0.55529 | 0.00219 | -0.00018 |
| movielens | 8 | 0.78207 | 0.00228 | -0.00008 | 0.55550 | 0.00311 | +0.00004 |
| movielens | 4 | 0.78192 | 0.00267 | -0.00023 | 0.55586 | 0.00246 | +0.00040 |
| synthetic | default | 0.80992 | 0.00008 | +0.00000 | 0.49757 | 0.00006 | +0.00000 |
| synthetic | 16 | 0.80993 | 0.00006 | +0.00001 | 0.49756 | 0.00014 | -0.00001 |
| synthetic | 12 | 0.80996 | 0.00011 | +0.00004 | 0.49754 | 0.00014 | -0.00003 |
| synthetic | 8 | 0.80994 | 0.00002 | +0.00002 | 0.49756 | 0.00003 | -0.00002 |
| synthetic | 4 | 0.80974 | 0.00009 | -0.00018 | 0.49779 | 0.00015 | +0.00021 |

`criteo` (10,000 rows) and `movielens` (100,000) are the examples with their own job files, but hashed tables.
`synthetic` has 5 million training samples and rows of 64 columns. Only it resolves the loss at 4 bits.
