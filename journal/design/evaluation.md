# Evaluation during training, and the quality gate

In 0.2.0 nothing showed quality before the last step, and a model with a log loss of 25 replaced one
with 0.57.

## When to evaluate

- **At commits, or from a commit in another process.** Not built: every evaluation would cost a
  commit, and a second copy of the tables does not fit.
- **With the step graph paused after a step** (chosen). The flag that holds the next step for a
  snapshot also holds it for an evaluation. The evaluation comes first, so a commit of step N implies
  that N was evaluated, and no recovery skips one.

Measured with `benchmarks.throughput.evaluation_cost`, 4 hosts of 4 workers at 5 Gbit/s, three
evaluations 20 or 40 steps apart. The percentage is their duration divided by 1,000 median steps.

| Workload | Step | Samples | Seconds | Cost |
|---|---|---|---|---|
| `marketplace` | 98 ms | 100,000 | 1.6 to 1.8 | 1.6 to 1.8% |
| `marketplace` | 101 ms | 10,000 | 0.29 to 0.32 | 0.3% |
| `narrow` | 24 ms | 100,000 | 0.47 to 0.57 | 1.9 to 2.3% |
| `multihot`, grouped | 37 ms | 100,000 | 1.13, 0.73, 0.51 | 3.1%, 2.0%, 1.4% |
| `multihot`, grouped | 41 ms | 10,000 | 0.17, 0.12, 0.12 | 0.3 to 0.4% |

The first grouped evaluation of a generation also reads the keys.
100,000 samples are 2.4% of 1,000 batches of 4,096. With smaller batches the cost rises in proportion.

## The bins of the AUC

| Option | Outcome |
|---|---|
| 131,072 fixed bins of the logit (to 0.4.1) | A bin is 6e-5 wide at 0, so logits of 1e-5 tie. Raw outputs needed a second mapping |
| Sorting all scores | Exact, but memory and traffic grow with the samples. Not built |
| A quantile sketch | Its result depends on the order of merges, and so on the plan. Not built |
| One bin per float32 value, with as many low bits dropped as leave 262,144 bins (chosen) | That number depends only on the set of scores, so every plan has the same bits |

Normal scores in batches of 4,096, including one encoding and merge. CPU seconds are the range of three alternating runs
on a busy AMD EPYC virtual machine. The error is against the ranks of a sort.

| Samples, mean, deviation | Error, fixed | Error, adaptive | Seconds, fixed | Seconds, adaptive | KiB, fixed | KiB, adaptive |
|---|---|---|---|---|---|---|
| 1,000, -3, 1 | 6e-6 | 1e-16 | 0.018 to 0.029 | 0.002 to 0.003 | 3 | 4 |
| 100,000, -3, 1 | 9e-8 | 0 | 0.060 to 0.085 | 0.080 to 0.091 | 47 | 237 |
| 4,000,000, -3, 1 | 8e-9 | 2e-10 | 1.6 to 2.2 | 1.6 to 1.8 | 120 | 606 |
| 100,000, 0, 1e-5 | 0.09 | 0 | 0.054 to 0.074 | 0.052 to 0.064 | 1 | 269 |
| 1,000,000, 100, 0.01 | 0.2 | 0 | 0.43 to 0.46 | 0.34 to 0.42 | 1 | 26 |

Beyond the limit, a tight cluster among widely spread scores can still share a bin. The pairs within bins bound that
error, and the result reports the bound once it exceeds 1e-4.

## Grouped AUC

A histogram per group is too large, and a group's samples are on all hosts.

- **A key in every `SampleBatch`** would change the codec and the listing checksums for training too.
- **A hash sample of the groups** bounds memory, but with ten countries a 10% sample is one country.
- **Two all-to-alls of the scores** (chosen, the only one built): first to the host that has read the
  segment's keys, then to the host of the key. It is exact, and a record has 28 bytes with one label.

A floating-point running sum over a host's samples would make a group's AUC depend on the other
groups of that host. Weights are therefore rounded to integers within each group.

## The gate's baseline

- **The metrics stored in the export** are from other data.
- **Scoring the export with `load_model`** needs its old code, and all tables on one machine.
- **Evaluating step 0 on the cluster** (chosen) needs neither. The result is stored in the manifest,
  since the export may be gone at a recovery. If the job initializes a dense tensor or drops a
  table, step 0 is worse than the published model. [quality-gate.md](quality-gate.md) closes that gap.

The limit is a fraction, because an absolute 0.02 would never stop a label with a log loss of 0.01.

## Reruns and rollbacks

A rerun published its model again and so undid `rollback`. The stored outcome cannot prevent that,
because `train` deletes it at its start, and the previous index is gone after the next publication. A
rollback now leaves a marker for the model's digest in the output directory.

## TensorBoard

`tensorboardX` was tried first for its few dependencies. It imports PyTorch, which took 1.8 s and
which an agent otherwise never loads. The writer module imports in 0.2 s with `tensorboard`.

## The HTML report, before release 0.3.0

Events are streamed. For a job of 8 hours, the report took 1.4 s with 6 hosts and 4.2 s with 64, in
63 MiB of memory, on one core of a busy AMD EPYC virtual machine.

## Details of the implementation in 0.5.0

### Cost

`python -m benchmarks.throughput.evaluation_cost`, with 4 hosts of 4 workers at 5 Gbit/s on one AMD
EPYC virtual machine, and batches of 4,096:

| Workload | Evaluation samples | Seconds | Relative to 1,000 steps |
|---|---|---|---|
| `marketplace` | 10,000 | 0.3 | 0.3% |
| `marketplace` | 100,000 | 1.6 | 1.7% |
| `narrow` | 100,000 | 0.6 | 2.3% |
| `multihot` with `group_column` | 100,000 | 0.5 to 0.7; the first 1.1 | 1.4 to 2.0%; the first 3.1% |
