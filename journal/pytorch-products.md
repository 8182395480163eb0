# Speed of models that run in PyTorch

## Problem

With the task graph, `dcn_v2` of MLPerf's size (15.4 million parameters) trained at 0.66 times
TorchRec's rate in one short run, and an attention model at 1.04 times. `mm` and `addmm` were over
90% of the first one's micro-batch, and two thirds of the other's. Digests had to stay the same.

All figures are from a shared AMD EPYC (family 26), on which separate runs differ by up to 30%.

## The products

PyTorch's MKL reaches 50 to 67 GFLOP/s here, and our register tile 185. Another library would change
the bits. But MKL's order turned out to be simple: chains of 192 fused multiply-adds, added to the
bias in ascending order, or two equal chains for a depth of 193 to 384. Our kernel reproduces that at
115 to 140 GFLOP/s from main memory.

That order is undocumented, so nothing relies on it. Workers replace the CPU kernels of `mm` and
`addmm`. At the first use of a shape and strides, both implementations run on two sets of random
values, and ours is used only if every bit is equal. Another order changed 85% of the outputs. The
reference and the fingerprint always use PyTorch's kernels. Only AMD processors with AVX-512 get the
replacement; we measured no other.

| us per sample, one core | MKL | Our kernel |
|---|---|---|
| `dcn_v2` | 2,205; 2,315 | 906; 896 |
| Attention | 663; 586 | 452; 370 |

The second figures have `glibc.malloc.hugetlb=1`. Over 18 layouts, huge pages raised the kernel's
median from 116 to 131 GFLOP/s, in one unpaired comparison.

## The gradients

Each `dcn_v2` micro-batch wrote 62 MB of gradients, read them again, and updated 123 MB of its
worker's sums: by count, three quarters of its memory traffic. Two changes were measured together:

- The workers of a host share one accumulator, with a lock for each 16,384 values. That saves 8 bytes
  per parameter for each further worker.
- The large layers of the built-in models store the two operands of their weight gradient, and the
  kernel of the compiled models sums the products after the last micro-batch. A user's model may tie
  or hook a weight, so it keeps autograd's gradients.

| `dcn_v2`, 4 hosts of 4 workers, 5 Gbit/s, us per sample | Only the products | With both | Cause |
|---|---|---|---|
| Model and weight gradients | 1,626 | 970 + 373 | Stored operands |
| Encoding, updating and clearing | 167 | 83 | One accumulator |
| Indexing | 29 | 20 | One accumulator |
| Median step, ms | 766 | 632 | |

Transposing the operands in NumPy takes 14 us per sample. A kernel would save 10, and was left out.

## What remains

In a step of 550 ms, micro-batches took 265 and weight gradients 100. For the other 185 the cores
mostly waited for the link, which carried 100 MB of exact dense gradients and parameters per host.
Sending each owner's range as soon as it is summed could hide about 80 ms of that (a prediction).

## Narrow products

Products with a dimension below 48 stayed in MKL, and so did every layer of a sequence model of width 32.
Lowering the limit alone gained nothing, because a tile has 64 columns. A remainder of at most 32 columns
now uses a tile of half the width. All layouts below have MKL's bits. Microseconds, the best of 30 calls
on one busy core, with the weight stored as in `nn.Linear`:

| Rows, depth, columns | MKL | Whole tiles | Half tiles |
|---|---|---|---|
| 3,200, 32, 32 | 105 to 120 | 134 | 68 |
| 3,200, 32, 96 | 262 to 296 | 264 | 153 |
| 3,200, 64, 32 | 181 to 228 | 209 | 91 |
| 32, 3,200, 32 | 100 to 125 | 116 | 63 |
| 3,200, 16, 16 | 33 to 42 | 86 | 45 |

The limit is now 32. Attention calls MKL without the dispatcher, so its products cannot be replaced from
Python. They are 95 of the attention model's 460 us per sample; `mm` and `addmm` are 250.

## Weight gradients without zeros

Skipping zero factors suits layers after a ReLU, but the cross layers of `dcn_v2` have none. Six outputs
with at least 43 nonzero factors of 64 each now share one register tile, which reads the panel once. A
prototype with its own tile code took the weight gradients from 434 to 370 us per sample in paired steps.
The version that reuses `add_tile_product` has the reference's bits. It takes 340 to 366 us in three
runs of 2 hosts of 4 workers, without a paired comparison.

## Merged micro-batches of `dcn_v2`

A micro-batch of 64 samples streams and packs 62 MB of weights in each pass. The products of all large layers,
in us per sample, as medians of 15 paired rounds on one core:

| Rows | Forward | Input gradients |
|---|---|---|
| 64 | 249 | 300 |
| 64, computing the transposed product so that the weights need no packing | 242 | 393 |
| 128 | 213 | 235 |
| 256 | 199 | 203 |

A task now runs the module once on up to four micro-batches of a round. Each linear layer uses the chain length
that was verified for one micro-batch, or else PyTorch's product of each. Losses and parameter gradients keep
their boundaries. A user's model may mix samples, and a custom loss may pass gradients with other strides, so
neither is merged.

| | Separate | 1 | 2 | 4 merged |
|---|---|---|---|---|
| Both passes, paired, us per sample | 657 | 678 | 560 | 484 |

| 2 hosts of 4 workers, three alternating runs | Separate | Merged |
|---|---|---|
| Micro-batches, us per sample | 883; 835; 848 | 703; 731; 705 |
| Median step, ms | 420; 406; 400 | 389; 390; 375 |

The step gains 4%, less than the 9% of CPU time: with one task per worker, idle time rose from 157 to 198 us.
The digests were equal. As for `mlp`, the planner does not know that more rounds leave less to merge.

## Sequences without padding

`get_unpadded_sequence` gives a model one row per ID. The row count then changes with every micro-batch, and
each count is a new layout. The first 512 layouts were compared at once and later ones never, so such a model
started slowly and then ran in MKL. After the first 128, a layout is now compared at its 32nd use.

Microseconds per sample on one core, paired, for sequences of at most 50 vectors of width 32, 55% padding:

| Model | Policy | Padded | Unpadded: first 50 micro-batches | After 250 | With all layouts compared |
|---|---|---|---|---|---|
| One transformer layer | First 512 | 151 to 155 | 398 | 143 | |
| | **By use** | 162 to 180 | 213 | 157 | 141 |
| An MLP that scores each ID | First 512 | 96 to 99 | 338 | 80 | |
| | **By use** | 108 to 126 | 182 | 90 | 77 |

The last column repeats 40 micro-batches. With real lengths, a worker reaches it after some 10,000 (an
estimate). The transformer gains 13% where we had estimated 30% to 45%, because its attention still needs
padding. The other model gains 29% to 39%. The losses agree to 1e-7, so a model that adopts this gets another digest.

## The attention model

A profile found nothing of ours to remove. Scattering the vectors and their gradients takes 6 of about 550 us
per sample. Every `mm` and `addmm` above the size limit runs in our kernel, and fused attention takes 87 us.
