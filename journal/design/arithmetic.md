# Arithmetic that does not depend on the plan

## Problem

A cluster must reach the reference's model bit for bit. Float32 sums depend on their order, and the
order depends on the plan. Every sum that crosses a micro-batch or a shard must therefore be exact,
and the rounding that makes it exact must cost no more accuracy than float32 itself.

## Decision

| Quantity | Rounding | Why its sum is exact |
|---|---|---|
| Embedding weights | To a fixed grid per table: half the float32 spacing at the initializer scale, 2^-31 by default | Shards pool at most 2^14 IDs ([longer bags](long-bags.md)) and a weight is below 2^39 grid units |
| Gradient of one bag | To 24 signed bits (28 with elementwise Adagrad) relative to its largest element | Expansions, below |
| Dense gradient or buffer change of one micro-batch | None | The same |
| Loss of one micro-batch | To 2^-20 | A step's sum is exact, and rounded once. It is only reported |
| Evaluation sums | To 2^-32, in two int64 parts | Integers |

Each gradient sum is `math.fsum` of its addends, so it needs no shared state and no step is redone.

- `s = a + b` in float64 is exact if `s - a == b` and `s - b == a`. Otherwise the sum starts again as an
  expansion: the two-sum error of term k is added to term k + 1. Only the owner rounds.
- An expansion crosses a link as raw terms. A frame that overflows is encoded again at twice the capacity.
- The dense accumulator has one array per term, 6 to 8 in practice, of which only the first is resident, and
  a term count per element. The prototype had linked rows in a pool, which needs a lock, because two tasks can
  share a dense row. The counts cost one byte per parameter, and the later terms need no clearing.
- The weight gradient kernel checks once per 128 values. In the prototype that slowed it by 4 to 7%, and a check
  per 16 values by 18 to 21%.

Weights keep their quantization. Rows cross in 26.1 bits instead of 31.6, and sums of four in 27.7 instead of
36.1. Pooling needs no check, and exceeding the limit is an error, not a wrong result.

Everything inside a micro-batch is ordinary float32, since it runs on one thread in one order. That
includes mean division and per-ID weights: weighted features cross the link as rows, which needs no
second grid for `weight * row`. Clipping was per micro-batch too, to save a collective. That
[biased the model](gradient-clipping.md).

## Options for gradient sums

| Option | Outcome |
|---|---|
| One adaptive quantization step per tensor, until 0.4.1 | Wrong results, [below](#what-failed-shared-quantization-steps) |
| Binned summation as in ReproBLAS, two folds of 32 bits | 1.6 to 2.3 times the kernel time of 0.4.1, 17 bytes per parameter, and usually more bits on a link. Only its cost was measured |
| A fixed float32 reduction tree | By calculation 32 bits per value on 4 hosts, but 117 on 3 and 109 on 5. Load balancing also misaligns its ranges |
| Dense addends rounded to 20 bits | `mlp` sends 17.5 instead of 19.2 bits, but one dense error rises to 2.8 times float32's |
| The checked sum of 128 columns in registers | Slower than in the scratch buffer: 85 against 74 ns per addend of an update. Its three operands need 48 registers |
| **Checked float64 with expansions** | Chosen |

## Cost

`python -m benchmarks.throughput.compare marketplace --systems shardembed --steps 320 --no-export --no-reference`
on an otherwise idle virtual machine of 32 AMD EPYC cores. Revisions `8bcfe07` (0.4.1) and `f9936b0` alternate.
Each run, in thousand samples per second:

| Seed | Rate | 0.4.1 | Exact | Ratio of medians |
|---|---|---|---|---|
| 7 | Committed | 30.9 28.1 26.9 28.6 27.6 | 27.1 28.5 27.8 26.4 27.2 | 0.970 |
| 7 | Without the last commit | 37.7 32.5 32.5 34.8 30.3 | 32.5 34.8 33.7 32.0 33.1 | 1.018 |
| 8 | Committed | 22.8 19.7 24.4 22.6 22.4 22.7 21.5 23.1 22.8 21.2 | 21.6 22.4 22.2 23.3 22.9 21.6 20.4 21.8 22.8 23.9 | 0.985 |
| 8 | Without the last commit | 25.8 24.0 27.8 27.3 26.6 27.7 26.2 28.0 28.1 26.0 | 25.7 26.4 26.7 27.8 28.1 26.4 25.1 26.4 26.7 26.9 | 0.986 |

The target was a loss of at most 3%. The first series was too noisy to decide that, so the second was added. Over
all 15 pairs the committed rate loses 1.2%, with a standard error of 1.9 points, and the other 0.5%. The hypervisor
withheld 10% of the cores from the second run of 0.4.1 with seed 8. Without that pair the losses are 2.2% and 1.3%.
The hosts exchange 1.3% more bytes; the prototype, on a million rows, had suggested 0.25%.

In traces of 4 hosts of one worker (2 million rows, 6 alternating pairs), updates rose from 15.5% to 17.4% of the
task time, and sending gradients from 4.6% to 5.0%. Micro-batches, which no longer compute a bound, fell from 31.7% to
30.2%. A first microbenchmark showed 20% even for sums of one addend, which have no check. Two copies of the old
module differed as much, in favor of the one loaded first.

The slow path, on `mlp` with 5.3 million parameters, 2 hosts of 2 workers and 32 micro-batches, each with its own
log-uniform sample weight. One run each on a busy machine, where steps of 0.4.1 took 250 to 530 ms:

| Range of the weights | MB per step (0.4.1) | Shared memory per parameter on the owner, bytes (0.4.1) | Step, ms | `reference` step, ms (0.4.1) |
|---|---|---|---|---|
| 1 | 48 (46) | 76 (77) | 290 | 397 (477) |
| 10^12 | 103 (45) | 109 (78) | 416 | 986 (377) |
| 10^30 | 135 (41) | 175 (80) | 501 | 1,444 (387) |

The first row is 4.3 more bits per dense gradient, and the prototype measured 4 on three workloads, so the
planner's constants rose by 4.

### Memory

The prototype's share of sent sums that were expansions, on 4 hosts:

| Workload | Rows | Dense |
|---|---|---|
| `marketplace`, `mlp`, `dcn_v2` | 0 | At most 0.0002% |
| `marketplace` with a sparse learning rate of 0.02 | 1.6% | 3.8% |
| A dense feature of up to 2e8 | 0.7% | 0 |
| `dcn_v2` with outliers of 100,000 | 0 | 52% |

At first the planner reserved two terms for every dense sum, 45 bytes per parameter with copies and messages, and for one in
32 row sums. That covers the range of 10^12 above, but 10^30 took 99 bytes. A step allocated them unchecked, so a full
host would have met the OOM killer, which names no cause.

| Option | Outcome |
|---|---|
| Reserve the proven maximum of 7 terms everywhere | About 200 bytes per parameter from every job, and 8 bytes per value of every lookup |
| An error at the planned amount | Ends jobs whose hosts have the memory |
| A limit on the terms of a frame | Needs a value that all hosts agree on, and refuses one extreme sum in a small frame |
| Compare the resident size of the arena at each growth | Ignores the snapshot buffer until a commit needs it |
| **Reserve the accumulator's maximum, and limit the heap** | Chosen |

The accumulator's later terms are touched inside a kernel that cannot fail, so their maximum is planned: 1 byte and 8 per
later term, at most 49. Copies, sent frames and received frames all come from the workers' heap. Its limit,
`compute_max_heap_bytes`, also bounds the buffers of unexpectedly long bags. It does not subtract the estimated buffers
outside the heap, such as the readers', so that no error of an estimate ends a job that fits. The OOM killer can therefore
still come first on a host that is within those few hundred MiB of its cgroup's limit.

An `mlp` of 1.1 million parameters on 2 hosts needs a heap of 12 to 16 MiB, and of 34 to 44 MiB with weights down to 1e-30.
`tests/cluster/test_exact_sums.py` gives it 24.

## Accuracy

With sample weights of 2^20 for 5% of the samples and 2^-20 for the others, after 10 steps, as error norm over update
norm for embeddings; dense parameters (`tests/reference/test_input_scales.py`, median of 3 seeds):

| Model | 0.4.1 | Exact | Plain float32 |
|---|---|---|---|
| `mlp` | 0.93; 0.22 | 3.1e-7; 1.4e-6 | 2.6e-7; 1.3e-6 |
| `deepfm` | 0.95; 0.26 | 3.0e-7; 1.6e-6 | 2.4e-7; 1.6e-6 |
| `dlrm` | 0.91; 0.41 | 5.2e-7; 4.4e-6 | 5.5e-7; 4.4e-6 |
| `dcn_v2` | 0.95; 0.24 | 3.1e-7; 2.2e-6 | 2.6e-7; 2.2e-6 |

### The rounding of bag gradients

These figures predate exact sums. Error norm over update norm against a float64 trainer in plain PyTorch, after 10 steps of `deepfm`
(4 features of width 32, batch 128, micro-batch 24). Median of 25 seeds, embeddings only. The third
column is our trainer with the rounding of bag gradients turned off.

| Sparse, dense optimizer (learning rates) | Ours | Without bag rounding | Plain float32 | Seeds above 1e-5: ours; float32 |
|---|---|---|---|---|
| sgd, sgd (1, 1) | 2.0e-6 | 2.0e-6 | 2.4e-6 | 0; 0 |
| rowwise_adagrad, adam (0.003, 0.001) | 2.0e-7 | 1.5e-7 | 1.5e-7 | 0; 0 |
| adam, adam (0.001, 0.001) | 5.9e-7 | 3.6e-7 | 3.7e-7 | 0; 0 |
| adagrad, adagrad (0.003, 0.003) | 3.4e-6 | 2.1e-6 | 2.3e-6 | 2 (at most 1.1e-5); 0 |
| adagrad, adam (0.003, 0.001) | 3.9e-6 | 2.3e-6 | 2.5e-6 | 2 (1.8e-5); 2 (2.3e-5) |

Dense parameters have 1.2e-6 to 1.8e-6, within 1.25 times plain float32's error.

- The weight grid and the adaptive grids cost nothing measurable. The whole difference, 1.3 to 1.6
  times, comes from the 24-bit rounding, which lets a gradient cross the link in 3 bytes per value.
- Elementwise Adagrad with `eps = 1e-8` has a heavy tail, in plain float32 too. Its first update of
  an element is `g / (|g| + eps)`, which amplifies the absolute error of an element near zero. The
  first version of the test used one seed and failed on it: 1.15e-5 for ours with float32 below
  1e-5. The test now takes the median of three seeds, and limits each seed to 1e-4. With Adagrad
  for both parts, ours just misses 1e-5 on 2 of 25 seeds on which float32 meets it.
- Dense SGD at rate 0.1 gave 9.3e-6 for both trainers. The update was so small that rounding the
  weights to float32 dominated. The test uses rate 1.
- With dense features of scale 1e4 (median of 9 seeds) ours has 9.8e-7 for embeddings and 3.0e-6
  for dense parameters. Plain float32 has 6.9e-5 and 7.8e-6. We did not isolate the cause.

### Review of the changed test

A model that had written neither version ran the test's 12 optimizer pairs on each of its three
seeds. The median is less strict than the target, which is 1e-5 wherever plain float32 meets it:

| Sparse, dense optimizer | Seed | Ours | Plain float32 |
|---|---|---|---|
| adagrad, adagrad | 0 | Just above 1.00e-5 | 3.4e-6 |
| adagrad, adam | 1 | 1.41e-5 | 6.8e-6 |

The other 34 runs meet it, and the default pair has at most 1.4e-6. Float32's heavy tail does not
explain these two, since float32 passes on the same data. So **the target is missed for elementwise
Adagrad**, and the test passes because it was relaxed. A test as strict as the target would require
1e-5 of every seed on which float32 meets it. Passing it probably needs more than 24 bits per bag
gradient for that optimizer.

We then gave elementwise Adagrad 28 bits and added that strict assertion to the test, with the same
seeds. It passes for all 12 pairs. The figures for `adagrad` above are for 24 bits.
The reviewing model repeated its 36 runs on that code: the largest error is 5.7e-6.

## Buffers

A buffer could be updated by micro-batch 0 alone, or by all micro-batches in sequence. The first
ignores most of the batch, and the second serializes the step. We add the mean of the changes. For
batch normalization that is PyTorch's update with the mean of the micro-batch statistics, and a
counter advances by one per step. Constants that finite float32 values cannot hold, such as a mask
of `-inf` or a 64-bit seed, are stored as 16-bit words, so the dense table is always finite and
needs no special case in the codec, the digest or the commit.

## What failed: shared quantization steps

Until 0.4.0, addends were rounded to one power of two per dense tensor and one for all tables. It followed a bound
on the sum, aiming at 2^44 units, and a step was redone above 2^51 or below 2^33. That fails if elements differ by
more than about 2^20. 0.4.1 tried to repair each case without changing the digests of precise jobs, and independent
model-run tests found the next case after each repair. Errors are relative to the update; plain float32 has about 1e-6.

| Case | Error | Repair | What remained |
|---|---|---|---|
| Batch normalization of a rate beside an age in seconds | AUC 0.646 instead of 0.835 | A quantization step per buffer element, from its stored value or sparse reports | Redone steps |
| One input of 10^9 | 0.26 | A scale byte per parameter, measured in an extra attempt if an input reached 8,192 | Three passes per step |
| Cross layers on counts of 8,191 | 0.35 | Measure from 64 on | 0.04 for 24 layers on counts of 63 |
| A regression that normalizes its inputs | 0.217 s per step instead of 0.060 | Compare with the bias's gradient, and postpone after a needless measurement | The next row |
| A rare feature beside a large one | 0.05 | Never postpone from 8,192 on | 1.8e-4 beside 8,191, and three passes again |
| Outliers of 100,000 in `dcn_v2` | 0.87 for embeddings | A count-min sketch of row scales | 2.0e-4 if bags share a row, and 0.07 from collisions with 300 IDs per bag |
| A mean bag of a million IDs | 1.7e-4 | A bound of 2^50 units | 3.7e-6, growing with the batch. It is now 9.2e-7 |
| Precise regressions got another digest | | None: among 159 jobs, no threshold of the estimated error separated them | |

The wrong decisions were to preserve digests, and to reject sums in two limbs because the exchange would need a
second row. Only the few inexact sums need one, and each vector already had a header that can say so. An exponent
per buffer element, classes by stored value, and maxima per row and column of a weight were rejected then too: the
first enlarges every summary, the second loses step 0, and the third fails for products of two inputs.

A step's loss is exact too. A host keeps the loss of each micro-batch, and its summary has their sum as 20 terms of
`math.fsum`, which cover the range of float64 and add 152 bytes to that message. Before, a float64 sum above 2^33 was
rounded to float32 to hide the order of its addends. That failed near a rounding boundary, and whenever large losses of
both signs cancelled. An expansion per worker would need a kernel and a bound for float64 addends; an array needs neither.

## Portable arithmetic

`training.portable_arithmetic` pins PyTorch's, oneDNN's and MKL's code paths. It is off by default, because
MKL's compatible path is slower, and a host whose bits differ is refused when it joins. A mixed fleet
therefore gets a message, not a wrong model.

## Details of the implementation in 0.5.0

### Exact arithmetic

**Gradients** may have any magnitudes. Their sum is rounded once to float64 by the row's owner, and equals
`math.fsum` of the addends. Hosts add in float64 and check each addition. An inexact one turns the sum into
an *expansion*: float64 *terms* with the same exact total (`numerics/expansions.py`). That takes addends
whose magnitudes differ by about 2^29. An expansion crosses a link in 64 bits per value and term.

Nearly all expansions have two terms. None has more than its addends, or than 7 for 8,191 addends and
14 for 2^31. The planner reserves memory for all possible terms of a host's dense sums, and for messages
with two terms in every dense sum and in one of 32 row sums. Larger messages use the host's unplanned memory. They are
allocated from the workers' heap, whose limit is the host's memory less its processes, shards, replicas, snapshot buffer
and dense sums. An allocation above that limit is a worker fault that names this cause: the hosts
commit the finished steps, and unless other hosts can take over, the job exits with status 75
at the wait timeout. It resumes with more memory.

Rounded vectors are small integers times one power of two. With `plan.packing`, each crosses a link in
as many bits per value as it needs, typically 24 to 28 instead of 32. The encoding is lossless; a
vector that would not shrink is sent as plain floats. The gain on weights falls as they grow: it is
6 bits at magnitude 0.01 and none from magnitude 0.5. Packing also sends replicas as the integer
differences of their bits from the previous ones, in about 23 bits per dense parameter with Adam.
