# Token subgraphs

## Problem

A compiled HSTU wrote 550 kB of activations per sample, so a micro-batch of 64 ran from memory. 55% of its tokens were padding,
and each history occurred 8 times. Skipping by values in the product kernel saved only a tenth, since all other operators still ran.

## Decision

`compilation/subgraphs` analyzes the graph of both passes, after its decomposition.

| Step | Method |
|---|---|
| Axes | Labels say where the samples and the tokens are in each dimension. They spread from `get_sequence` in both directions. An operator without a rule stays in the main graph |
| Padding | Abstract interpretation with two classes per token axis: kept and dropped. Each reduction must have neutral values at the dropped positions |
| Guards | What depends on values is checked in each group: that a softmax has a score far above its finite mask, and that an index or a length is within the kept tokens. After a failure the micro-batch runs again with all tokens |
| Repetitions | The results must be linear in the gradients that the subgraph receives. Samples with equal IDs and equal other inputs then run once |
| Stages | The subgraph pauses where it needs a value of the main graph, as the gradient of the user's vector |
| Groups | Samples are sorted by length, and dynamic programming cuts them into groups. That depends only on the micro-batch, so the digest does not depend on the plan |
| Calls | Inductor's Python function runs once for each group size, on stand-ins. A Numba loop replays the recorded calls |

| Rejected | Why |
|---|---|
| Analyzing the forward pass, and differentiating it again | It would lose hooks and custom backward functions. The backward pass needs no further rules |
| Running the user's code on a shorter sequence, and comparing | That tests a few inputs and proves nothing. `positions[:length]` and a mean over positions look alike |
| One sample at a time | Products of 28 rows, and all weights read for each sample |
| One row per token without padding | Attention would need segmented operators. Sorted groups waste about a tenth |

## Measurements

`benchmarks.micro.ranker_passes`: both passes and the exact sums of the dense gradients, in core microseconds per sample.
The variants alternate in one process. The request log has histories of 28 items on average, padded to 64, and 8 candidates per request.

| Fastest round | Without subgraphs | Groups and no padding | Also each history once |
|---|---|---|---|
| HSTU, one busy core of Zen 5 | 196 | 114 | 47 |
| HSTU, 4 of 16 busy cores of Zen 3 | 489; 463; 449; 436 | 270; 263; 245; 247 | 99; 95; 99; 102 |
| DIN and MMoE, likewise | 342; 358; 344; 344 | 319; 329; 319; 308 | Its attention reads the candidate |
| Attention over 27 features, likewise | 477; 565; 450; 444 | 428; 432; 511; 453 | No sequence |
| The same on one core of Zen 5 | 195 | 196 | |

**HSTU gains 1.8 times from groups and padding, and another 2.5 times from the repeated histories,** which a shuffled log does not have. DIN gains little, since the product kernel
already skipped most of its padding, and its experts have three quarters of the arithmetic. Groups alone gain about 5% with all
cores busy, which is within the noise. The medians of these rounds were up to 66% higher, from neighbors on the physical core.

Single runs on Zen 5, in different minutes:

| Change | Before | After |
|---|---|---|
| A transformer with dropout and a trailing candidate: groups, with Python calls and Inductor's gathers | 487 | 892 |
| The same, with replayed calls, copies in one kernel, and the next row's change | 892 | 282 |
| The attention model's sum of `select_scatter`s as a concatenation, that kernel alone | 63 | 19 |
| Its views composed into strides of the products, the same kernel (after: on Zen 3) | 19 | 3.7 |
| A transformer with `max_length = 400` on the same histories, which had used PyTorch's fused attention | 2,623 | 121 |

Groups of 128 to 1,024 tokens, and lengths rounded to 1, 4 or 8, were equal within the noise on both processors.
A compilation takes 3 to 15 s longer, since Inductor runs twice.

## Idioms of public models

The analysis had been written on a few models. Of 28 more encoders in the style of public code, 10 lost their trimming, their merging or their whole subgraph at an
operator that a rewrite removes. Three alternating runs on a loaded Zen 5, or two where only those are listed:

| Idiom | Rewrite | Model | Before | After |
|---|---|---|---|---|
| `q, k, v = x.view(...).permute(2, 0, 3, 1, 4)` | Its gradient is a `stack`, which Inductor turns into a `cat` along the samples. It is restored | Llama layers | 329; 276; 330 | 58; 70; 48 |
| `x[..., ::2]` | The step gets a dimension | Grouped queries with rotary embeddings | 131; 119; 107 | 36; 40; 39 |
| `nn.Embedding` on positions that are repeated for each sample | One lookup, and the gradient's sum before its scatter | RecBole's SASRec | 84; 97; 96 | 47; 39; 53 |
| `mask[:, 0] = True` | `copy` is an `expand` | TransAct | 104; 101 | 67; 56 |
| A causal mask in a persistent buffer | It is a constant, and a micro-batch with another value runs the code | nanoGPT, which already merged | 54; 53; 66 | 49; 37; 68 |
| `var`, `glu`, `x[~mask] = 0` | Sums, slices and `where` | | Not timed | |

Only a triangular buffer becomes a constant. With any other, such as statistics that a warm start replaces, every micro-batch could fail the guard.
The mask's hash is in the program's key. On real micro-batches the gradients of 20 sequence and other models agreed with eager execution within 3e-5, except for one ReLU that rounding switched.

## What failed

- The first guess was that the attention model would gain a fifth from the caches. Its products are 80% of its time.
- Inductor gathered a Boolean dropout mask one element at a time, in 394 us per sample.
- A slice of the tokens made the compiler assume that it is shorter than the tensor. All remaining guards on sizes are now evaluated
  for every size of group, and a program that fails one is compiled without subgraphs.
- Inductor moved the read of a stage's result past the next stage, which had replaced it.
- The reference had replaced the IDs of a micro-batch by their positions, so it found no repetition.

## Not built

| Case | What happens |
|---|---|
| A finite mask on both queries and keys | The rows of padding are uniform over all positions, and two classes cannot show that nothing reads them. All tokens are kept |
| A sequence without `max_length`, or `get_requests()` | Its sizes are symbolic, and it gets no subgraph. On Zen 5 the HSTU with shared requests took 75 us, more than the unchanged one |
| Heads concatenated along the samples, as in TensorFlow's early transformers | No subgraph |
| A lookup by each token's values, as of time buckets; learned queries; `amax` over tokens; `Conv1d` | The padding is skipped, but repeated histories are not merged |
| A last layer of which one token is read | All tokens are computed. Only the backward products skip the others |
| DIN's product of a concatenation with the repeated candidate | Computing that part once per sample would save a quarter of one layer, or 3% of the model (an estimate) |

## Details of the implementation in 0.5.0

### Sequences in a compiled model

The operators on a sequence with a `max_length` of 8 or more run for a few samples at a time, so that their activations stay
in the caches. The code needs no change. Where the graph proves that the updates stay the same, the program also skips:

| Work | Condition |
|---|---|
| Padding | Each sum, softmax and maximum over positions masks it: by a factor of zero, a causal mask, `masked_fill` with at most -1,000, or an addend of at most -10,000. Tokens may be concatenated before or after the sequence. An unmasked mean, `flatten` or batch normalization of tokens keeps the padding |
| Repeated sequences | Samples of a micro-batch have equal IDs in the sequence, as a request's candidates do, and its operators read no other feature and draw no random number. They then run once, with the sum of the gradients |

The proof assumes that the values at padded positions are finite, and that scores are smaller than a quarter of an additive mask.
A NaN that arises only there may not reach the loss, as it does in PyTorch.
