# The dense model on a GPU

## Problem

A production-size dense model takes most of the CPU workers' time, and the target is 31,250 samples/s
per host: 131 ms for a step of 4,096 samples.

## Status: a prototype, not in this repository

No GPU was available. **Nothing here has run on a GPU**, and whether micro-batches repeat their bits on
one is unknown. The prototype was therefore not merged, and `training.device` is not a setting. Its
device worker ran only with the CPU as its device. This file records the design for another attempt.

## Design of the prototype

Each host has one more process, the device worker. A round has three nodes: CPU workers pool the
vectors and apply means and weights, the device worker replaces the vectors by their gradients, and
CPU workers round those with the existing kernel. The float64 dense sums stay on the device until
the last round, so a host has one accumulator.

These choices follow from reasoning. None was compared by measurement.

| Choice | Alternative | Reason |
|---|---|---|
| Device nodes are passed through a pipe, like the agent's | A second ready queue | The device worker serves no socket and may block. The scheduler does not change |
| One device task per round, which waits once | One per micro-batch | Indexing a micro-batch overlaps the device's work on the previous one |
| Eager PyTorch with deterministic algorithms | CUDA graphs and custom kernels | `get_bags`, `get_sequence` and partial micro-batches have varying shapes. The cost is a fixed time per micro-batch, so it probably needs a size of 512 instead of 64 |
| Arena ranges are unpinned when the engine stops | Pin them once | The agent releases free pages between generations, and transfers would use the former ones |
| A blocking event | A spinning wait | The watchdog recognizes a hung task by its lack of CPU time |
| The model is checked on the CPU first | Only on the device | Its export is served on a CPU |

## Results with the CPU as the device

- The digest equals the reference's for `dlrm` on 1 host, a model with buffers on 2, and a model with
  attention and dropout on 3. It also does after the device worker is killed or blocked.
- Such a commit exports, predicts and resumes without a device worker.
- Dense sums from PyTorch operators (scale by a power of two, round, add in float64) have the bits
  of `add_rounded_values`.

The error norm over the update norm against float64 after 10 steps, as the median of 3 seeds:

| Model | Embeddings | Plain float32 | Dense parameters | Plain float32 |
|---|---|---|---|---|
| `deepfm` | 2.0e-7 | 1.5e-7 | 1.4e-6 | 1.3e-6 |
| `mlp` | 2.2e-7 | 1.8e-7 | 1.1e-6 | 1.2e-6 |
| `dlrm` | 3.0e-7 | 3.0e-7 | 2.1e-6 | 2.1e-6 |
| `dcn_v2` | 2.2e-7 | 1.8e-7 | 2.3e-6 | 2.3e-6 |

## The host's share of a step

In a temporary copy, the device task returned at once, so **no model was trained**. Each row is one
run of 60 steps on 16 cores of a shared AMD EPYC: 1 host, 15 CPU workers, micro-batches of 512.

| Job | Median step | Left of 131 ms | Rate of the whole run, with its slow steps and final commit |
|---|---|---|---|
| `mlp` on `marketplace` | 58 ms | 73 ms | 28,000 samples/s |
| `dcn_v2` of rank 512 with MLPerf's top MLP on `multihot` | 32 ms | 99 ms | 51,000 samples/s |

Row and dense updates took 36% and 41% of the busy time, pooling 20% and 17%, and copying the dense
table to its replica 15% and 19%. Eight pooling tasks cannot occupy 15 workers.

## What an implementation must still show

1. Reach the reference's digest on a GPU. The parts that emulation cannot check are repeatability,
   tensors left on the wrong device, and `cudaHostRegister` on arena ranges that share a page.
2. Time both jobs with commits, against plain PyTorch with its tables in host
   memory and on the GPU. Compare micro-batches of 64 and 512.
3. Fit the planner's three device constants and the host memory of a CUDA context. They are guesses.
