# Speed of the built-in dense models

## Problem

The first `deepfm` used an autograd function for the group sums and `nn.Linear` for the rest. It
took 41.7 us per sample on `marketplace` (forward, backward and exact accumulation, 64 samples per
micro-batch). Its three products of 64 x 1,037 x 256 alone took 21 us. `mlp` took 3,400 us, with
4,600 page faults per micro-batch.

All figures are from one core of an AMD EPYC (family 26) that other work shared. Under load the same
code took up to twice as long, so variants were compared in alternation on one core.

## The matrix products

Microseconds for the first layer of `deepfm`, best of 200 for the libraries and median for ours.
Ours covers the 1,024 group columns; the 13 dense columns add 7 us to the first and last product.

| | Forward | Input gradient | Weight gradient |
|---|---|---|---|
| MKL (PyTorch's default) | 443 | 446 | 451 |
| OpenBLAS (NumPy) | 407 | 395 | 377 |
| oneDNN (`torch.ops.mkldnn._linear_pointwise`) | 235 | 228 | 234 |
| Our kernel | 201 | 196 | 207, including rounding and accumulation |

Separate accumulation of all layers cost another 74 us. oneDNN came close, but that operator is
private, its bits depend on the instruction set, and it can neither skip empty bags nor accumulate.
Our kernel reaches 170 GFLOP/s. Its register tile alone, on data in L1, reaches 188.

Each output is one chain of fused multiply-adds, so tile shape and alignment cannot change a bit. A
test compiles the kernels for a CPU without AVX or FMA and gets the same fingerprint. Compiled for
AVX2, `multihot` takes 26 us per sample instead of 13, with the same fingerprint.

## Result

With the products in kernels, autograd had nothing left to do for `mlp` and `deepfm`, so their
backward pass is written out in `models/compiled.py`. The PyTorch modules remain for exports and as
the oracle of a test on random shapes.

| Microseconds per sample | PyTorch module | Kernels |
|---|---|---|
| `deepfm`, `marketplace` | 93 to 174 under load (41.7 with the autograd function) | 17.5 |
| `deepfm`, `multihot` | 61 under load | 13.1 |
| `mlp`, `marketplace` (28% of bags are non-empty) | 3,300 | 525 to 700 |
| `mlp`, `multihot` | 132 | 40 |
| `dlrm`, `multihot` | 51 to 72 | |
| `dcn_v2`, `multihot` | 300 to 403 | |

Of the 17.5 us, the products take 11.0, the two passes over the vectors 4.4 (5.5 MB each, at 35 to
44 GB/s), indexing 0.4 and Python 1.7. There are no page faults in a steady step.

`mlp` on `marketplace` is limited by memory. Each micro-batch reads 79 MB of weights twice and
updates 157 MB of sums, in runs of 512 or 1,024 bytes. Its arithmetic alone would take about 200 us.
A larger `micro_batch_size` should divide that traffic; we did not measure it.

## Each change by itself

Median ratio of paired runs, relative to the final code. "Cold" overwrites 64 MB between
micro-batches, as the rest of a step does.

| Variant | `deepfm`, warm | `deepfm`, cold | `mlp` |
|---|---|---|---|
| No prefetch of the next panel | 1.00 | 1.05 | 1.10 |
| No prefetch of the output tile | 1.00 | 1.08 | 1.10 |
| Prefetch into L2 instead of L1 | 1.01 | 1.03 | 1.02 |
| Tiles of 4 rows instead of 6 | 0.97 | 1.04 | 1.02 |
| Gradients in a second buffer instead of in place | 1.09 | 1.02 | |

Measured warm, prefetching looked useless. Unpaired runs varied by a factor of 2 and showed nothing.

- `torch.manual_seed` takes 223 us; seeding only the CPU generator takes 1.4.
- `backward(gradient)` imports SymPy on its first call (0.66 s), so the root is always a scalar.
- Without the malloc variables of `get_worker_environment`, the PyTorch `deepfm` has 800 to 3,200
  page faults per micro-batch. With them it has 0 to 85.
- Clipping needs the weight gradients' norm, so it computes them in memory. `deepfm` then took 31
  to 35 us under a load at which it otherwise took about 24.
- Start-up is 1.0 s of imports and 0.3 s for `describe_model`. The first run on a machine compiles
  these kernels for 8 s.

## Whole micro-batches as compiled tasks

The sections above describe release 0.2.0. Inside a step of 4 hosts of 4 workers, its micro-batch
took 84 us per sample on `marketplace` and 44 on `multihot`, including pooling. That was a third of
all core time. `mlp` took 1,112. Digests had to stay the same, which fixes every summation order.

The figures below come from a machine whose other 16 cores ran compilers and tests. Separate runs
differ by up to 30%, so only the rows that say "paired" resolve smaller differences.

### Roofline

| Limit of one core | Measured in C | `deepfm` on `marketplace`, us per sample |
|---|---|---|
| Dense register tile, data in L1 | 220 GFLOP/s at best, 185 median | 9.7 for 1.79 MFLOP |
| Random rows of 512 bytes from 2 GB | 56 to 69 ns | up to 18 for 300 lookups |
| Consecutive rows | 23 to 28 ns | 4 for each pass over 168 vectors |

With two passes that is about 36 us. Prefetching random rows further ahead, into L2, or
non-temporally gained nothing.

### Design

- A micro-batch is one task kernel, from pooling to the bound of its gradients. Records describe
  the network, so the reference calls the same kernels from Python.
- Micro-batches keep their activations. After the last one, each task sums a range of the weight
  gradients over all of them, in L2, and writes it once. Nothing is cleared.
- ReLU makes 41% to 54% of the output gradients zero in the first 120 steps. A zero factor does not
  change a chain, so both backward products skip it. One row of 128 columns is then in registers,
  and each multiply-add needs a load.
- Narrow blocks share panels of 128 columns in the backward products. The forward product must keep
  one chain per block, but transposes the weights of neighbouring blocks together.
- A large `deepfm` micro-batch is pooled in group order into a chunk in L2. The pass that sums the
  groups writes the vectors with non-temporal stores.

### Result

Microseconds per sample in a step, one run each, before the last change of the list:

| | Micro-batch and clearing, before | Micro-batch + weight gradients, after |
|---|---|---|
| `marketplace` | 84.9 | 60.6 + 5.7 |
| `multihot` | 45.2 | 22.4 + 6.0 |
| `marketplace` with `mlp` | 1,130 | 493 + 124 |

Describing the samples to the kernels is a new Python task of 0.9 us. With one accumulator, `mlp`
encodes its gradients in 42 us instead of 87, and indexes in 34 instead of 58.

The kernels alone, warm, one micro-batch at a time, best of 3 alternating runs:

| us per sample | Forward | Input and vector gradients | Weight gradients | Rounding | All |
|---|---|---|---|---|---|
| `multihot` | 3.8 to 3.6 | 4.0 to 3.3 | 4.1 to 3.4 | 0.1 | 14.6 to 12.2 |
| `narrow` (16 floats) | 1.2 to 0.9 | 1.9 to 1.3 | 1.2 to 0.9 | 0.2 | 6.5 to 4.7 |
| `mixed` (8 to 128) | 13.7 to 6.4 | 11.8 to 6.1 | 24.3 to 7.0 | 1.5 to 0.6 | 58 to 23 |
| `tapered` (4 to 64) | 11.7 to 3.8 | 10.3 to 3.9 | 24.5 to 4.3 | 2.2 to 0.6 | 55 to 14 |

In a quieter minute the old kernels took 35 us on both of the last two. Rounding vectors of 4 and 8
floats was slow with masked stores, probably because the next vector's load overlaps them.

Skipping zeros gains less than the 1.75 times that instruction counts predict. In C, paired, at a
density of one half: dense tile 2.85 us, rows of 128 columns 2.30, the same with half the panel 2.49,
rows of 64 columns 2.99.

### Passes over the vectors

Paired: each micro-batch of one `marketplace` run drew its variant. Medians of about 950 each.

| Variant | Pooling and group sums | Vector gradients | Whole task |
|---|---|---|---|
| Run 1: pool everything, then sum | 30.7 | 9.6 | 61.2 |
| Sum each chunk of 128 kB after pooling it | 31.2 | 10.2 | 61.2 |
| Do not store vectors with one source, but decode them again | 24.0 | 36.8 | 80.6 |
| The same, with non-temporal gradient stores | 23.9 | 26.9 | 70.4 |
| The same, with chunks of 32 kB | 29.7 | 35.1 | 84.7 |
| Run 2: pool everything, then sum | 39.1 | 12.7 | 72.1 |
| The same, prefetching 24 vectors ahead as well | 39.6 | 11.8 | 70.9 |
| Chunks, prefetching the next chunk's first sources | 37.0 | 12.6 | 69.7 |
| The same, with non-temporal vector stores | 30.4 | 14.3 | 64.2 |
| **The same, with chunks of 384 kB** | 30.1 | 13.4 | 62.7 |

Two guesses were wrong. Fusing the group sums gains nothing by itself; the cost was reading the
vectors' old cache lines. Decoding twice moves the fewest bytes, but a random row costs more than a
consecutive write and read. On `multihot`, whose vectors are 850 kB, no variant of run 1 gained.

The rest of the task is 2.8 us for indexing, 7.8 forward, 5.4 backward and 1.1 for the bound. With
16 busy workers, products and memory accesses both take about twice their time on a quiet core.

### The step of `mlp`

The forward product and the input gradients do not depend on the boundaries of micro-batches. A task
of a large `mlp` therefore takes up to 4 of one round, and reads the 79 MB of weights twice in all.
On one host of 2 workers, that reduced the task from 617 to 325 us per sample.

In two traces, one host received its dense gradients 100 ms after another, and published late.
Frames of replicas could overtake those gradients, and now follow them. The delay left the next
trace, but the step time did not measurably change.

| `marketplace`, 4 hosts of 4 workers, 5 Gbit/s, one run of 30 steps | Median step, ms | Micro-batch, us per sample |
|---|---|---|
| 0.2.0 | 692 | |
| Compiled tasks | 499 | 535 |
| Replicas after dense gradients | 513 | 571 |
| Merged micro-batches, ten minutes later | 462 | 415 |

That is 1.5 times 0.2.0, and the target was 1.6. The link alone needs about 290 ms for 176 kB per
sample. Over half of those bytes are dense gradients and parameters, which no model task overlaps.

### A miscompilation

The row product first loaded its accumulator only if a flag was clear, inside a loop of unknown
length. After inlining it with 16 lanes, LLVM 22.1 replaced the result by `poison`, although the
callee's optimized IR was right. Weight gradients of narrow panels were wrong for micro-batches of
more than 64 samples. A comparison of 280 random shapes with the old kernels found it before it was
committed. We did not find the responsible pass then ([the probable cause](kernel-compilation.md#loads-that-llvm-deleted)). The load is now unconditional, the 280 shapes agree
for AVX-512 and AVX2, and a test pins fingerprints of 0.2.0 with 200 samples.

### Not done

- A static dense index. All indexing of `mlp` is 3% of its core time, and runs while the link is busy.
- The planner does not know that more rounds leave fewer micro-batches to merge.
- Two other prefetch orders in `slice_bags` were slower: 0.93 and 0.97 us against 0.78, paired.
