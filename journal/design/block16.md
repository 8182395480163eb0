# 16-bit weights

## Problem

Tables are nearly all of a job's memory, so they set its number of hosts. Their rows are also half of the bytes on the links.

## Format

A prototype rounded the rows inside the reference: `demo`, 5 million samples, width 64, three seeds. AUC changes are in
units of 0.00001, against 0.80992 (spread 8), and 0.77212 (spread 84) with `lr = 0.001` and `initializer_scale = 0.1`.
The hot-row error is the RMS error over the true change, after 100,000 noisy updates of 3e-7 to weights of up to 0.1. Pairs are
nearest and stochastic rounding.

| Format | AUC | AUC with small updates | Hot-row error |
|---|---|---|---|
| bfloat16 | 0, +4 | -978, -13 | 100%, 27% |
| float16 | -3, -3 | -1, +3 | 91%, 9% |
| **int16 with an exponent per 32 columns** | +4, +1 | +7, +4 | 1.5%, 1.7% |
| int8 with the same exponents | -68, -25 | -7129, -37 | 100%, 57% |

Nearest rounding sufficed there, but discards every update below half the spacing, so the product rounds stochastically.
The format is the one that [`exchange_bits = 16`](exchange-bits.md) sends, so the kernels that sum vectors already read it.

## Design

| Question | Options | Choice |
|---|---|---|
| The random bits | A hash of the row's ID, or of the value's bits, each with the step | The value. The update kernel does not know the ID of a relocated row. The job's seed is omitted: it already determines the values |
| Seeded values | Round them to the nearest, or draw them on a coarser quantization step | The coarser step, which needs no second pass in the initializer, the digest's seeded hashes or a reset. A warm start from float32 therefore stores the untouched rows too, once |
| The digest | Of the stored bytes, or of the values | The values. It is then independent of the exponent that an encoder chooses, and exports stay float32 |
| Narrow shards | Pad them to 16 columns, or store the rounded values as float32 | Whichever is smaller. Both have the same values, and the reference stores all rows as float32 |
| Replicas | Encoded, or float32 | Float32. They are small, and their differences and checksums stay as they are |
| Moves | A new kind of vector, or the row's words as floats | The words. Packing is lossless except for -0.0, which no word is: an integer is never -32768, and an exponent never 0 |

The step counts from the start of a job, so two nights with a warm start round otherwise than one job on both inputs.

## Measurements

An EPYC of family 26 that other jobs kept busy. `marketplace` with 4 million rows and a batch of 1,024, on 4 hosts of 1 worker at
1 Gbit/s, so bound by the links; 300 steps with a commit every 120. Two runs of float32 alternated with three of block16, and
each format's runs had one digest.

| | float32 | block16 |
|---|---|---|
| Bytes per row of width 128, with row-wise Adagrad and bookkeeping | 540 | 288, which is 47% less |
| Median step, ms | 128, 131 | 100, 102, 103 |
| Committed samples/s | 6,026, 5,835 | 7,865, 7,829, 7,543 |
| Exchange, kB per sample; the planner's prediction | 60.4; 62.8 | 47.0; 49.5 |
| Commits, kB per sample | 15.1 | 9.6 |

One core, 3 million rows, skewed IDs, medians of 11 alternating rounds in ns per row. Rounds differ by up to 45%.

| | float32 | block16 |
|---|---|---|
| Pooling | 39, 38, 35 | 34, 35, 30 |
| An update with its pre-image, through the general kernel | 107 | 128 |
| The same with the early step size of row-wise Adagrad | 89, 85 | 107, 104 |

**An update is 20% slower, where the target was 15%.** The early step size did not change that ratio, so the cost is the
decoding and rounding, through a scratch buffer. Keeping the row in registers was not tried.

The float32 update has since [become faster](row-kernels.md#one-shard-at-a-time), and block16's takes 4% to 55% longer on one core, most with AVX2.
Blocks of 16, 32 or 64 lanes gained at most 6%, and decoding a row once for its factored gradient and its update nothing. Neither was kept.
On loaded hosts the smaller rows repay the arithmetic: with 4 hosts of 4 workers, the updates of `marketplace` took 39.7 and 37.7 us per sample against
38.7 and 36.4, and the steps 193 and 194 against 214 and 197.

The reference on `demo` with 2 million samples and width 64, in units of 0.00001 of AUC:

| Settings | Seeds | float32: mean, standard deviation | Change with block16: mean, standard deviation |
|---|---|---|---|
| Defaults | 11 | 0.82078, 6 | -4, 8 |
| `lr = 0.001`, `initializer_scale = 0.1` | 3 | 0.79352, 56 | +2, 13 |

**Wrong guess:** the first seven seeds were all lower, which looked like a bias. Three of the next four were higher, and
changing `initializer_scale` by 0.003% moves float32 by up to 7.

## Details of the implementation in 0.5.0

### 16-bit weights

With `weight_dtype = "block16"`, a table stores an int16 per weight and one exponent byte per 32 columns: 260 bytes
instead of 512 at width 128. Replies, moves and commits copy a row as it is. Optimizer state, gradients, replicas and
exports stay float32, and so do shards of at most 9 columns, or of 17, which hold the same rounded values.
