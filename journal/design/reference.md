# The single-process reference

## Problem

The reference must check long `marketplace` runs and jobs with 4 billion rows, and stay simple
enough to be trusted more than the cluster.

## Decision

Each table is a hash table from row ID to a slot in growing arrays, so only rows that are looked up
take memory. A step keeps the vectors of its whole batch (350 MB on `marketplace`), overwrites them
with their gradients, and then sums and updates one table at a time. A redo therefore has nothing
to undo. Every lookup is summed by itself: there is no deduplication that could share a bug with
the exchange.

The step loops over tables in Python. That costs little beside its memory traffic.

## Measurements

60 steps of `marketplace` on a machine under load: 0.62 s per step on one thread, of which pooling
took a quarter, and growing and initializing tables another quarter. Four threads for pooling and
for the tables gave 0.46 s with the same digest. Peak memory was 6.4 GB. Micro-batches still run in
order on one thread, so the reference does not depend on the claim that their order is irrelevant.

A float64 trainer that imports nothing from the package checks the reference itself. See
[arithmetic.md](arithmetic.md).

## Details of the implementation in 0.5.0

### Public data sets

The three seeds were run with `shardembed reference`. For seed 1, the commands above give the same
model digests, and so does the Criteo sample converted to Parquet.

### The reference

The tests compare it with a float64 trainer in plain PyTorch. After 10 steps of `deepfm`, the error
norm over the update norm is (median of 25 seeds):

| Sparse, dense optimizer | Embeddings | Same in plain float32 | Dense parameters | Same in plain float32 |
|---|---|---|---|---|
| `rowwise_adagrad`, `adam` | 2.0e-7 | 1.5e-7 | 1.3e-6 | 1.3e-6 |
| `adam`, `adam` | 5.9e-7 | 3.7e-7 | 1.4e-6 | 1.4e-6 |
| `sgd`, `sgd` | 2.0e-6 | 2.4e-6 | 1.6e-6 | 1.7e-6 |

The tests require 1e-5 on each of three seeds on which plain float32 meets it, for every pair of
optimizers. Elementwise `adagrad` has outliers above 1e-5 in plain float32 too.
With inputs or sample weights whose scales differ by 10^12, they require at most three times the error of
plain float32.
`measure_errors` in `tests/reference/test_float64_agreement.py` computes these figures.
