# One gradient norm per step

## Problem

Release 0.2.0 clipped each micro-batch of 64 samples, to save a collective. With about 1% positive
labels, a micro-batch with a positive has a much larger norm than one without, so clipping shrank
the positives most. The result also depended on `micro_batch_size`.

## What is clipped

`mlp` on 2,048,000 synthetic clicks, 500 steps, dense Adam, row-wise Adagrad, one seed:

| Clipping | `max_gradient_norm` | Calibration | AUC | Log loss |
|---|---|---|---|---|
| None | | 0.99 | 0.7895 | 0.04926 |
| Each micro-batch (0.2.0) | 0.1 | 0.70 | | |
| 0.2.0 with one micro-batch per step | 0.1 | 0.86 | | |
| **Dense norm per step; embedding gradients unchanged** | 0.1 | 0.87 | 0.7896 | 0.04937 |
| Dense norm per step; its factor scales embedding gradients too | 0.1 | 0.86 | 0.7898 | 0.04937 |
| **Embedding gradients unchanged** | 0.005 | 0.75 | 0.7901 | 0.04961 |
| Embedding gradients scaled | 0.005 | 0.83 | 0.7903 | 0.04941 |

Embedding gradients stay unchanged. That equals `clip_grad_norm_` on the dense parameters, and no row
update waits for the norm. Scaling them was equal at 0.1 and better calibrated at 0.005; we did not
repeat that on other seeds. A norm that includes them was not built: it needs a second pass over
every row's sum, after the last gradient has arrived.

## Equal bits under every plan

A dense row has one owner and an exact gradient sum, so the sum of its 128 squares has fixed bits.
Only the sum over rows depends on the plan. We built the last of these options:

| Option | Assessment |
|---|---|
| One float64 sum per host | Its bits depend on the shard boundaries |
| Gather each row's sum and call `math.fsum` | Every host receives and adds 8 bytes per dense row |
| Round to a grid derived from the gradient exponents | Their bound is loose, and squaring doubles the lost bits |
| Round each row's sum to 32 bits and add it to integer limbs | 544 bytes per host for any model; relative error below 1e-9 |

## Cost

Owners sum their dense rows twice, and one small all-gather precedes the dense update. It overtakes
queued embedding gradients. Micro-batches no longer materialize weight gradients for a norm.
Median step in ms of `marketplace`, 400,000 rows, 4 hosts of 1 worker on loopback, two runs of 60
steps on 4 cores of a busy machine:

| | Without clipping | With clipping |
|---|---|---|
| 0.2.0 | 176, 167 | 206, 190 |
| One norm per step | 176, 186 | 202, 180 |

The noise is as large as the differences. A real network adds the all-gather's latency, which we
did not measure.
