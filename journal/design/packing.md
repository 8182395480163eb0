# Lossless packing, and the vector kernels

## Problem

At 5 Gbit/s the link bounds `marketplace`. Per-table planning needs 83 kB per sample by the traffic
model, and its roofline is below the target.

## Options

| Option | Bytes per sample | Outcome |
|---|---|---|
| Plain floats, partial sums as float64 | 92.2 kB (cost model) | `plan.packing = false` |
| Sharing the exponent bits of float32 values | 12% to 15% fewer (estimated) | Not built |
| Integers times one power of two per vector | 67.5 kB (measured), 27% fewer | Chosen |

The exact arithmetic already makes every value an integer on a grid, so the gain depends on how
fine that grid is. We chose the grids with that in mind, and checked the price in accuracy:

- Weights are multiples of 2^-31 at the default scale, not the 2^-36 first planned. That is float32's
  own spacing for values from 0.004 to 0.008, and makes a weight 26 bits wide.
- A bag's gradient is rounded to 24 signed bits relative to its largest element. This is part of
  the arithmetic, so the reference does the same, and it happens with packing off too.

Against float64 PyTorch after 10 steps the error is 0.8 to 1.6 times that of plain float32
(journal/design/arithmetic.md). A coarser weight grid would save 2 more bits at 3.5 times float32's error
(computed), so we stopped here. The gain on weights shrinks as they grow, and the benchmarks use a
learning rate of 0.001, at which they stay small.

The codec knows no grid. It finds each vector's exponent and width itself and falls back to float32
or float64, so it is lossless for any input, and partial sums cost only the bits that they need.

## Kernel speed

Nanoseconds per vector of 128 on one core, with cached data. The machine's other tenants change
timings by up to 2 times, so the two versions were run alternately, twice.

| Kernel | Everything through float64 scratch | Float32 paths, width 128 unrolled |
|---|---|---|
| Copy a row to a model input | 30, 45 | 15, 18 |
| Add a row to a pooled sum | 16, 26 | 18, 24 |
| Encode | 113, 131 | 81, 90 |
| Decode | 53, 73 | 40, 50 |
| Decode and row-wise Adagrad | 147, 145 | 108, 136 |

With rows in DRAM only the copy and the decode improved; the others wait for memory. In a whole
one-core step, assembling model inputs fell from 1.2 to 0.7 times the model's own time.

What did not help, run side by side on one `marketplace` step: prefetching 32 sources ahead instead
of 12 (no change), and prefetching into L2 instead of L1 (5% to 15% slower). Prefetching 4 KiB ahead
in the `deepfm` passes gained 8% to 20% of the model's time, although they read consecutive memory.

journal/design/row-kernels.md continues from here, and corrects the claim that these kernels wait for memory.

## A layout without shuffles

With AVX2, truncating 32-bit lanes to 16 and 8 bits takes several shuffles, and each bit plane must be converted between a mask and
lanes. Vectors of 128 values with 24 to 28 bits, which are nearly all, now keep each value in its lane (`jit/interleaving.py`). The size
is the same. Commit files keep their layout, so that no stored format changes. Nanoseconds per cached vector, as medians of 200 frames:

| | Encode a row | Pool 4 rows and encode | Decode | Checksum |
|---|---|---|---|---|
| Family 25 (AVX2), before; after. Separate machines, whose unpacked copy took 66 and 47 | 165; 82 | 523; 224 | 106; 45 | 25; 19 |
| Family 26 with AVX2 only | 107 to 113; 55 to 57 | 235; 150 to 200 | 66 to 78; 31 | 16; 13 |
| Family 26 with AVX-512 | 54; 40 | 101; 81 | 27; 21 | 7; 7 |

The 523 and the 101 are of unfinished sums, which take a longer path than the others in that column. The checksum
gained from moving its masked load out of the loop. A factored gradient is also packed without the search for its width, which is not timed
by itself. **On 4 full hosts of family 25 the step gained nothing,** because [memory limits them](mesh-transport.md#the-passes-through-main-memory).

Packing seven groups into words would need no planes, but rounds 25 to 27 bits up to 28: 4% to 10% more reply bytes.
