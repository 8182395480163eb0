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
