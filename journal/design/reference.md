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
