# Models that mix samples

## Problem

The dense model sees 64 samples at a time, and in 0.2.0 these were consecutive rows. On a log in
session order that is one user. BatchNorm subtracts that user's mean in training and the global mean
in evaluation (AUC 0.42 instead of 0.77 on a synthetic log), and in-batch negatives are the same
user's positives. `data.shuffle` is off by default, and mixes rows only within a segment.

## Options

| Option | Result |
|---|---|
| Statistics and negatives of the whole step | Not built: an all-reduce per layer inside each forward pass, and only for known layers |
| One micro-batch per step | Not built: one core would train the dense model |
| Interleave every model | Not built: changes every digest, and a session's rows would go to every host |
| Fixed stride: micro-batch `m` takes rows `m`, `m + 64`, ... | Measured. Rows of one micro-batch share their phase in any period that divides 64 |
| A random permutation of the step | Measured. Every host must sort the whole step to find its share |
| Rotated strata: one row from each run of 64, at a seeded offset | Measured, and chosen. No phase is shared, and a host's samples have a closed form |

## Quality

`python -m benchmarks.micro.sample_mixing u.data`: MovieLens-100K in time order, a random fifth held out,
batch 4,096, mean of 3 seeds, in the reference. The stride and the permutation were patched in.
Each cell is AUC of a model with BatchNorm, then recall@50 of a two-tower model with in-batch softmax.

| Order | Defaults: 1 epoch | 20 epochs | 5 epochs, `lr` 0.05 sparse and 0.01 dense |
|---|---|---|---|
| Plain PyTorch | 0.7162, 0.184 | 0.7647, 0.258 | 0.7702, 0.261 |
| Consecutive | 0.7023, 0.186 | 0.7083, 0.240 | 0.7239, 0.243 |
| Fixed stride | 0.7160, 0.181 | 0.7658, 0.255 | 0.7683, 0.262 |
| Random permutation | 0.7162, 0.183 | 0.7657, 0.256 | 0.7694, 0.262 |
| Rotated strata | 0.7165, 0.181 | 0.7663, 0.256 | 0.7689, 0.264 |

- Popularity alone has recall 0.227, so the recall after one epoch of 11 steps says little. In the
  other columns, 63 negatives do as well as 4,095, and consecutive rows lose half of the gain over
  popularity. A catalog of millions may need more negatives; that was not measured.
- The first benchmark ranked without the popularity correction. Recall was 0.012 to 0.062, against
  0.030 by chance, in plain PyTorch too. It could not separate the options.
- I expected the fixed stride to fail the test with a feature of period 4. It passed, so the
  rotation is a precaution with no measured gain.
- The synthetic session log now gives AUC 0.770, as one micro-batch per step does.

## Detection

Looking for BatchNorm layers misses losses and hand-written layers. Comparing one sample's output
while the others change misses a running variance. `models/checks/mixing.py` tests the property itself: two
micro-batches of different distributions swap halves, and the summed loss, gradients and buffer
changes must agree to 1e-4. A running mean passes, rightly, and so does dropout, since samples keep
their positions. Parameters that are all zero are replaced first, because a zero gate hides its
branch. The fingerprint does not include any of this, so commits of 0.2.0 resume: one of a BatchNorm
model did, and a model with dropout has its digest of 0.2.0.

A listwise loss over the rows of a session wants the opposite order. If it groups by equal values,
the probe sees no mixing and leaves it consecutive. With BatchNorm as well there is no right
default, hence `training.micro_batch_order`.

BatchNorm without running statistics also mixes in evaluation. With only training interleaved, AUC
was 0.684 instead of 0.847. A second, forward-only probe therefore interleaves evaluation and
prediction. It varies values, not bag lengths.

## Cost

The decoding host sorts a run by destination and sends one fragment to each host, which permutes its
samples on arrival. The format and the step driver are unchanged. `marketplace` (163,840 rows) forced
to interleave, on 4 hosts sharing 4 cores of a busy machine: median steps of 162 and 196 ms against
168 and 161 ms. Two runs are too few to separate the two extra copies from noise.

The planner still counts distinct rows in consecutive samples. For an interleaved job on a session
log it should underestimate the traffic (not measured).

## Details of the implementation in 0.5.0

### Batch normalization and in-batch negatives

On MovieLens-100K in time order, after 20 epochs with otherwise default settings (mean of 3 seeds):

| Model | shardembed | Plain PyTorch |
|---|---|---|
| Batch normalization, AUC | 0.766 | 0.765 |
| Two towers with in-batch negatives, recall@50 | 0.256 | 0.258 |

`python -m benchmarks.micro.sample_mixing u.data --set training.epochs=20` computes these figures.
