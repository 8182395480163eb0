# The TorchRec baseline and the comparison command

## Problem

A ratio to TorchRec means something only if TorchRec is at its best. The target figures came from a
separately tuned TorchRec program that is not part of this project, so the project's own baseline
had to match it.

## Result

`benchmarks/throughput/compare.py --peer-launcher` ran both in turn on 4 hosts of 4 workers at 5 Gbit/s. Other
jobs shared the machine; when idle, the tuned program reaches 11,700 and 45,000 samples/s. One run each:

| | Samples/s: ours; tuned | kB per sample | Loss at step 25 | Peak GiB |
|---|---|---|---|---|
| `marketplace` | 10,671; 10,481 | 144.6; 144.7 | 0.6100; 0.6086 | 14.6 (a later run); 16.2 |
| `multihot` | 36,024; 34,240 | 23.1; 23.2 | 0.6317; 0.6311 | 12.4; 14.0 |

The initial weights differ, so the losses are close but not equal. Ours gets its batches from the
project's reader, so both systems see the same samples.

Three alternating pairs on a machine that ran only these two workloads, in samples/s:

| | Ours | Tuned |
|---|---|---|
| `marketplace` | 10,084; 10,619; 10,283 | 10,799; 10,702; 10,566 |
| `multihot` | 21,658; 22,410; 22,070 | 21,843; 21,248; 22,300 |

Ours was 4% slower on `marketplace`. It summed the padded features with `embedding_bag`, which takes
8.9 ms per step with its backward pass. With `torch.compile` it takes 3.6 ms. One pair after that
change gave 10,551 against 10,492.

Without a link limit, TorchRec used the bridge and shardembed used loopback. Both now use loopback.

## Measuring memory

Summed resident sizes count shared pages many times, so memory is the proportional set size plus the
allocated blocks of each memfd.

| Sampling | Outcome |
|---|---|
| Read `smaps_rollup` at most 2% of the time | Missed the peak: 7.7 GiB reported for 14.6 |
| Read it every 2 s | Right, but 0.4 to 0.8 s of CPU per sample on the measured cores |
| **Read `status` every second, and `smaps_rollup` only after 10% growth** | Within 1% of the former: 15.05 against 14.94 GiB for shardembed, 14.59 against 14.55 for TorchRec |

## Split bags

With table-wise sharding, one rank has the 100 IDs per sample of `multihot`'s longest bag. `--split-bag-length 50`
shards such a table by rows over the ranks of one host, which TorchRec offers only for CUDA but runs on Gloo.
The losses at step 25 were 0.6209 without it and 0.6206 with it. [throughput.md](throughput.md) has the rates.

## PyTorch models

Until release 0.4.1 the baseline was not tuned for dense models on AMD processors. MKL selects its kernels by
vendor, and one large product ran at 82 GFLOP/s. A preloaded `mkl_serv_intel_cpu_true` that returns 1 raises that
to 182, so every rank now gets it. Core microseconds per sample on 2 hosts of 4 workers of a busy EPYC (family 26),
in single runs, with a prototype of these options:

| | `dcn` | `attention` | `din_mmoe` | `hstu` |
|---|---|---|---|---|
| Without the preload | 2,915 | 1,052 | 768 | 1,411 |
| With it | 1,768 | 791 | 577 | 1,008 |
| And `--compile` | 1,821 | 843 | 576 | 1,005 |
| And `--autocast` | 1,287; 1,636 | 880 | 454 | 838 |

`torch.compile` is within the noise, so both configurations run and the faster counts. DDP accepts its own bfloat16
hook only with NCCL, so `--bf16-all-reduce` has a hook of three lines. The baseline passes the pooled features in the
order of its sharding, which saves it a permutation. `din_mmoe` and `hstu` then take another feature as the
candidate, at the same cost, so their losses are not comparable with ours.

A relative `--work-directory` made the rendezvous URL `file://work/...`, whose first component is a host name. The
ranks then waited forever for a file in a missing directory.

## Details of the implementation in 0.5.0

### The TorchRec baseline

| `--baseline` option | Default | Meaning |
|---|---|---|
| `--sequence-threshold` | 0.5 | A table with a lower mean bag length uses `EmbeddingCollection`, which sends nothing for an empty bag. 0 is the conventional configuration, with padded bags |
| `--replication-ratio` | 0 | A table is data-parallel if its row count is below this share of the vectors that it would send per step |
| `--split-bag-length` | None | A sum-pooled table with at least this mean bag length is sharded by rows over one host's ranks. `multihot` and `long_bags` also run with 50 |
| `--transfer-precision` | `fp32` | `fp16` halves the vectors and gradients in the all-to-all, and is lossy |
| `--compile` | Off | `torch.compile` of the dense model. Models other than `deepfm` run with and without it |
| `--autocast`, `--bf16-all-reduce` | Off | The dense model, and the all-reduce of its gradients, in bfloat16. A job with that `model.precision` gets the first |
| `--steps`, `--warmup-steps` | 20, 5 | |
