# Factored gradients

## Problem

A `marketplace` sample has 168 vectors of 512 bytes. `deepfm` wrote each to main memory, read it in the backward pass, wrote its gradient,
and read that for the update or the message: 344 of the [610 kB](row-kernels.md#the-limit-main-memory) that a sample moved.

## Decision

The gradient of a vector is `group_gradient + (total - value) * interaction_gradient`. Only the value differs between a sample's vectors
of one group, and for 150 of the 168 it is a row or a reply that exists anyway. So the model reads those in place, and stores only
the sample's 9 factors. The update or the encoder computes and rounds the gradient when it needs it, with the same operations in the same
order. The update reads that row in any case. The reference still stores every gradient, and has the same digest.

- A bag of several rows stores its gradient, because each of its rows would compute it again.
- The index lists the vectors in group order, so the task no longer scans 600 bags per sample.
- A repeated bag refers to the first vector of its run, and is not copied.
- Factors below 2^60 prove that all gradients are finite. Otherwise the task computes each one to check it.
- The messages between hosts are unchanged: each feature's vector and gradient cross the link.

| Option | Why it lost |
|---|---|
| Pool in chunks of 384 kB, and write the vectors with non-temporal stores | [The previous design](dense_model_speed.md#passes-over-the-vectors), now deleted |
| Run 8 samples at a time in the L2 cache | On paper: it removes two of the four passes, and reads 2 MB of weights per 8 samples |
| Read the rows again in the backward pass | Measured earlier: a random row costs more than a consecutive write and read |

## Result

Core microseconds per sample on a busy EPYC of family 26, with 8 million rows, in two alternating runs each:

| | Micro-batch | Updates | Gradient messages | Step |
|---|---|---|---|---|
| `marketplace`, 1 host of 4 workers, before | 37.5; 34.9 | 23.4; 21.9 | | 82; 80 |
| After | 27.7; 23.4 | 34.2; 27.6 | | 90; 74 |
| `uniform`, 4 hosts of 4 workers, before (one run) | 52.2 | 56.8 | 5.6 | 305 |
| After | 28.6; 29.7 | 58.5; 60.0 | 11.0; 10.7 | 292; 262 |

**Wrong guess:** we expected a quarter of the step, and got 8% of its CPU time. A factored gradient reads 17 cache lines from the L3 cache, which
takes a core as long as 8 from main memory. On a full EPYC of family 25, `uniform` on 4 hosts of 8 workers went from 566 to between 470 and 508.

Ordering the updates by micro-batch, so that the factors stay in the L2 cache, gained 3% to 15% of an update in a prototype. It would lose the
address order of the rows, and was not built.
