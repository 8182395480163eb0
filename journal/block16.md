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
