# Matrix products of PyTorch models

## Problem

Products are 50% to 85% of a ranker's time. The kernel of release 0.4.1 reached 115 to 140 GFLOP/s, took no
batches and no dimension below 32, and only the built-in models deferred their weight gradients.

Figures are from one core of a busy AMD EPYC (family 26), in CPU time, with the variants alternating in one process.
A neighbor on the same physical core lowers all of them by up to a third. In C, the register tile alone reaches
220 GFLOP/s in float32 and twice that in bfloat16, also with its right operand in the L2 cache. A core reads about
9 GB/s from memory.

## The kernel

`models/products/` is Numba with tiles in LLVM IR. It reaches 92% of the C loop, so no native module was needed.
An output is its bias plus chains of 256 fused multiply-adds. Tiles, strides, the row count and AVX2 therefore
change no bit, which lockstep execution relies on.

`python -m benchmarks.micro.products`, in GFLOP/s. MKL is PyTorch's default. Its Intel code path reaches 182 on a large product.

| Rows, inputs, outputs | MKL, forward | Forward | Input gradient | Weight gradient | AVX2, forward | bfloat16, forward |
|---|---|---|---|---|---|---|
| 256, 3,456, 512 | 83 | 203 | 203 | 203 | 97 | 330 |
| 64, 3,456, 512 | 69 | 179 | 183 | 202 | 81 | 255 |
| 1,728, 128, 384 | 85 | 181 | 181 | 176 | 100 | 369 |
| 4,096, 256, 80 | 79 | 203 | 206 | 182 | 68 | 280 |
| 3,200, 32, 32 | 67 | 160 | 170 | 154 | 85 | 164 |
| 128 heads of 64 tokens by 32 | 44 | 160 | 155 | 158 | 60 | 171 |
| 256 heads of 27 tokens by 32 | 26 | 92 | 113 | 104 | 40 | 111 |

The columns are from different minutes. The worst run had 122 for the second row.

| Change, by itself | Result |
|---|---|
| The tile's loop prefetches the next blocks, at an even rate, from a list of addresses | 140 to 179 and 96 to 183 at 64 rows, 165 to 203 at 256, and 58 to 160 for attention from memory |
| Prefetching to L1 instead of L2 | 139 to 163 for the input gradient at 64 rows, and 0% to 7% elsewhere |
| Listing the lines of 16 short rows with one vector store | 10% to 25% on attention with its operands in a cache |
| Packing the left operand | Lost up to 5%, even at a stride of 4 KiB. It remains for multiples of 8 KiB, without a measurement, and for bfloat16 |
| Blocks of 144 or 576 rows instead of 288, or tiles of 6 rows for narrow panels | Within 1% on average |
| Panels of 16 columns for AVX2 | None here (85.6 and 85.8), but [some on Zen 3](#avx2) |

**Weights are not packed once per host and step.** Omitting the packing altogether, which bounds that gain, gave 3% to 4%
at 256 rows and 11% at 64. Shared panels would cost 12 bytes of memory traffic per weight and step. At 9 GB/s that
is more than packing the weight four times in the cache, and they would take 8 bytes per weight and host.

`mlp` and `deepfm` keep their own loops, which skip empty bags and the zeros of ReLU. They share only the transposition.

**Only the bias is fused.** The ReLU passes of the four benchmark models take at most 0.6 us per sample, and SiLU's
result is stored twice in any case, for the backward pass.

## AVX2

The EPYC of family 25 is a Zen 3, with AVX2 and 512 kB of L2 cache. A loop of multiply-adds reaches 103 GFLOP/s on it, and 52 whenever the
hypervisor puts another thread on the physical core, as it did for an eighth to a half of 16 busy threads. One register tile, in C:

| Each change adds to the last | Depth 256 | Depth 64 |
|---|---|---|
| The earlier tile | 85 | 73 |
| Plain instead of masked stores | 92 | 90 |
| Panels of 16 columns | 96 | 95 |
| Four words per iteration and prefetch | 98 | 96 |

| GFLOP/s on that processor | MKL | Before | With those changes | With opaque addresses, and blocks of 144 rows |
|---|---|---|---|---|
| DCN's layers at 256 rows | 89 to 91 | 71 to 78 | 73 to 76 | 79 to 88 |
| Layers of 1,728 and 4,096 tokens | 76 to 91 | 63 to 76 | 69 to 79 | 77 to 88 |
| 256 heads of 27 tokens by 32 | 14; 31 | 25; 36 | 33; 39 | 33; 50 |
| Exact sums | | 52 | 64 | 72 |

The last column is from the runs without a neighbor, with huge pages. **That is 80% to 85% of the peak, and misses the target of 90%.** On Zen 5 the same
code reaches 96% to 99% of the AVX2 peak, so the loop is not the limit. The C loop had suggested that the first three changes would suffice, but LLVM kept
an address for each of the 24 unrolled loads, and spilled them. Branch `experiment-avx2-blocking` selects the variants by environment variables:
packing the left operand, chunks of 48 rows, prefetching to L2, and not prefetching the left operand were within the noise. Without
any prefetch the wide layers lost up to a quarter, and omitting the packing gained about 5%.

## Inactive units

After 60 steps, 25% to 34% of the activations and gradients of DCN's top layers are not zero, and 28% to 53% of their units in a whole
micro-batch. For DIN's experts those shares are 57% and 91%. So the kernels drop whole units and keep the register tile, where one row at a
time would need a load for each multiply-add. A unit is dropped only if the other operand is finite, which keeps every bit.

On Zen 3, DCN's passes and sums took 1,346 and 1,286 us per sample at the initial weights, and 1,126 and 1,117 after 8 steps. No run without the change was paired with these.

## Fewer multiplications

The largest relative error of a row, for 64 by 1,024 by 128 values, against float64:

| | Normal values | Samples scaled by up to 10^6 | Inputs scaled by up to 10^4, weights inversely | Possible gain (an estimate) |
|---|---|---|---|---|
| **Plain chains** | 2.5e-7 | 2.6e-7 | 2.5e-7 | |
| One level of Strassen | 5.1e-7 | 8.3e-2 | 2.7e-4 | 4% after its additions |
| Winograd's inner product, with scaled rows and columns | 4.1e-7 | 4.3e-7 | 2.6e-4 | 10% to 35% on AMD, which adds at full rate beside its multiply-adds. A loss on Intel |
| Three bfloat16 products | 5.5e-6 | 5.1e-6 | 5.5e-6 | None, since each is only twice as fast |

The tests allow three times the error of plain float32 at such scales, so none was built.

## Exact sums of weight gradients

Each micro-batch's gradient is rounded to float32 and added exactly in float64, so the depth of a product is only 64.
In C, with all data in the caches:

| After each chain | Depth 64 | 128 | 256 |
|---|---|---|---|
| A store | 219 | 220 | 216 |
| An addition in float64 | 205 | 211 | 213 |
| The same with its check, in one chain of `or` and `xor` | 145 | 172 | 194 |
| With four chains of ternary logic, from registers | 184 | 200 | |
| **The same, after a store to the L1 cache** | **184** | **200** | **208** |
| Adding twice, rounded up and down | 140 | 153 | 163 |
| Inside the next tile's loop | 158 | 173 | 213 |

Registers gain nothing, so the tile writes the products of 8 micro-batches to the L1 cache. Their sum in float64 is exact if their exponents
differ by at most 24, which takes half of the instructions of checking each addition. Other values take the general path. With stored operands from memory this
reaches 153 to 174 GFLOP/s, as checking each addition did (160 to 173), and 157 to 182 with constant strides. The gain is on AVX2. Storing the operands takes 45 us per sample of MLPerf's DCN,
at the speed of memory. Non-temporal stores, longer runs of writes, other block sizes and prefetching the next block's left
operands each changed that by less than the noise.

In a job of 2 hosts of 2 workers with 512 samples per host, `dcn_v2` takes 356 us of CPU time per sample in the other products,
216 in these, 38 to store their operands, 19 to clear the sums and 13 to concatenate the rows of lockstep.

## Skipping the padding of sequences

A masked token has a gradient of zero, and DIN's padded tokens have equal inputs. The kernel finds both from the values: a row
that equals its predecessor is copied, and a term is skipped if one factor's slice is zero and the other is finite. Neither
changes a bit, so this needs no analysis of the model, and NaN in padding still spreads as in PyTorch.

With 55% padding, the backward products of token layers reach the equivalent of 260 to 330 GFLOP/s, except 160 for the weight gradient of
80 by 40. The search costs 0% to 1% on wide layers, up to 8% at width 32, and a fifth on heads of width 8. The first version
gained nothing on input gradients, since a mask leaves zeros of both signs.

| Both passes without deferred gradients, us per sample: median of 14 (range) | Without skipping | With it | Also bfloat16 |
|---|---|---|---|
| DCN | 404 (389 to 418) | 402 (378 to 420) | 229 (212 to 243) |
| Attention | 211 (199 to 235) | 212 (205 to 218) | 158 (148 to 166) |
| DIN and MMoE | 168 (160 to 196) | 151 (130 to 157) | 121 (105 to 152) |
| HSTU | 299 (260 to 336) | 285 (227 to 319) | 326 (253 to 428) |
| HSTU, a quieter minute | | 230 | 221 |

HSTU is bound by memory: its batched products move 9 GB/s, and rounding them is one more pass. Micro-batches of 16 samples
took its elementwise kernels from 83 to 61 us, and calls took that back. [Token subgraphs](token-subgraphs.md) now keep
those activations in the caches, and drop most of the padding before any operator.

## bfloat16

Operands are rounded while they are packed, and `vdpbf16ps` sums in float32. A CPU without it is refused: an emulation would be
slower than float32. It is off by default because it changes every gradient, and gains nothing on a model like HSTU.
[Models](../../docs/models.md#bfloat16) has the quality. The launch at first compared the rounded program with the user's code,
within 20%. That refused a plain `dlrm` and DIN, although both train to the same AUC. It now compares the same program in float32.

## Small models

A DLRM with 26 features of width 16 took 47 us per sample in PyTorch's operators, nearly all of it for their calls, and 17 when
compiled. Reading all features as one tensor made that 12. `"auto"` counted only arithmetic, so it left a job
of 330,000 samples uncompiled at 0.35 times the rate of plain PyTorch. Each call now counts as 2^18 operations.

`benchmarks.micro.small_dlrm` trains it on one busy core. In four alternating runs, samples/s at the median step:

| shardembed | 55,890 | 50,445 | 51,000 | 54,202 |
|---|---|---|---|---|
| Plain PyTorch | 36,611 | 25,115 | 34,511 | 40,833 |

Three later runs there had 51,494, 67,971 and 57,034 against 35,703, 38,530 and 39,800. [On Zen 3](../../docs/performance.md#pytorch-models) the two are about equal.
That was not profiled. A guess is that PyTorch's MKL uses AVX2 on both processors, while our kernels lose AVX-512.

## Products with PyTorch's bits

Evaluation, and training that is not compiled, use the same kernel with MKL's chain length. The sections below are from before
compiled execution, which replaced their stored operands and merged passes.

Uncompiled `dlrm` and `dcn_v2` thereby lost their deferred products. On one host of 2 workers, in alternating runs on busy cores of Zen 5:

| Core us per sample | Release 0.4.1 | `execution = "traced"` |
|---|---|---|
| `dcn_v2` of MLPerf's size | 1,042; 884; 932 | 1,217; 1,086; 1,060 |
| `dlrm` | 237; 386; 417 | 272; 284; 288 |

`dcn_v2` lost 14% to 23%, and `dlrm` was within the noise. A small epoch can be repeated often, and a host may lack a compiler, so hooks on their large
layers now record the two operands, for the store of compiled models. The checks still use autograd's gradients, whose bits are in stored fingerprints.
Median steps of `dcn_v2` in three alternating runs on a loaded machine:

| Release 0.4.1 | Before | With deferred gradients |
|---|---|---|
| 1,027; 867; 749 | 958; 977; 1,319 | 845; 750; 756 |

### Problem

With the task graph, `dcn_v2` of MLPerf's size (15.4 million parameters) trained at 0.66 times
TorchRec's rate in one short run, and an attention model at 1.04 times. `mm` and `addmm` were over
90% of the first one's micro-batch, and two thirds of the other's. Digests had to stay the same.

All figures are from a shared AMD EPYC (family 26), on which separate runs differ by up to 30%.

### The products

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

### The gradients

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

### What remains

In a step of 550 ms, micro-batches took 265 and weight gradients 100. For the other 185 the cores
mostly waited for the link, which carried 100 MB of exact dense gradients and parameters per host.
Sending each owner's range as soon as it is summed could hide about 80 ms of that (a prediction).

### Narrow products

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

### Weight gradients without zeros

Skipping zero factors suits layers after a ReLU, but the cross layers of `dcn_v2` have none. Six outputs
with at least 43 nonzero factors of 64 each now share one register tile, which reads the panel once. A
prototype with its own tile code took the weight gradients from 434 to 370 us per sample in paired steps.
The version that reuses `add_tile_product` has the reference's bits. It takes 340 to 366 us in three
runs of 2 hosts of 4 workers, without a paired comparison.

### Merged micro-batches of `dcn_v2`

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

### Sequences without padding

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

### The attention model

A profile found nothing of ours to remove. Scattering the vectors and their gradients takes 6 of about 550 us
per sample. Every `mm` and `addmm` above the size limit runs in our kernel, and fused attention takes 87 us.

## Details of the implementation in 0.5.0

### Built-in models

They read only pooled features. `mlp` and `deepfm` train in Numba kernels that skip empty bags.
`dlrm` and `dcn_v2` run like your own model, on the padded tensor. The number of dot products in `dlrm`
grows with the square of the feature count.

On AMD processors with AVX-512, workers also run the large matrix products of evaluation and of uncompiled
training in shardembed's kernel, for the shapes on which it gives the same bits as PyTorch.
