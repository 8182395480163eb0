# Bags of more than 16,384 IDs

## Problem

A weight is below 2^39 grid units, so float64 holds the sum of 2^14 rows in any order. Release 0.2.0
therefore ended the job at one longer bag, such as a crawler's history.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Lower the weight limit from 256 to 32, for 2^17 IDs | Ends existing jobs with a weight between the two |
| Coarsen the weight grid by 3 bits | Changes every digest |
| Sum in two float64 limbs | A new encoding, and a cost for every bag |
| Fetch a long bag's rows with `dedup`, and add them in input order | No other job changes |

The reference and `predict` add in input order too. The sum is exact while it stays below 2^53 grid
units: for 100,000 IDs, up to a mean weight magnitude of 42 by default. Beyond that it is rounded as
float64 rounds, with the same bits under every plan. Each distinct row of such a bag crosses the
link, which the planner does not model for a `pooled` table.

Sample fragments stored the shortest bag length in 16 bits. It is now capped at 65,535, and the
differences hold the rest.

## Accuracy

The gradient bound already counted each lookup, so gradient sums stay exact. But mean pooling divides
a bag's gradient by its length before it is rounded to the step's grid, which loses that many bits.
Error norm over update norm of the embeddings against float64 PyTorch, after 10 steps of `mlp` with
one long bag, row-wise Adagrad, one seed:

| IDs | Mean: ours | Mean: plain float32 | Sum: ours | Sum: plain float32 |
|---|---|---|---|---|
| 4 | 2.5e-7 | 2.3e-7 | 2.4e-7 | 2.2e-7 |
| 16,384 | 3.6e-6 | 2.1e-7 | 2.3e-7 | 1.6e-7 |
| 100,000 | 2.6e-5 | 2.8e-7 | 1.5e-7 | 4.8e-7 |
| 1,048,576 | 1.9e-4 | 2.4e-6 | 1.6e-7 | 4.3e-5 |

We had expected sum pooling to be the worse case, since it raises the bound. **Mean pooling misses
the 1e-5 target at 100,000 IDs.** This growth is why the limit is 2^20 IDs.

`marketplace` and `long_bags` have the digests of 0.2.0 on 4 hosts.
