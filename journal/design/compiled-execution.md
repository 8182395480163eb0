# Compiled execution

## Problem

Release 0.4.1 trained `dcn_v2` at 0.74 times TorchRec's rate and an attention model at 0.98. Autograd and unfused
operators took 26% to 50% of a sequence model's micro-batch, and wide models read 64 MB of weights twice for each
64 samples. Figures are core microseconds per sample on a busy AMD EPYC (family 26), unless stated otherwise.

## Decision

`make_fx` captures the forward pass, the loss and the backward pass of a full micro-batch as one graph without side
effects. Products become calls of our kernel, and Inductor generates C++ for the rest.

| Question | Choice | Rejected |
|---|---|---|
| Build | Take Inductor's source text, compile all kernels as one file, and store the library with the Python function that calls it | Inductor's own build and cache: 36 to 41 s cold, 14 to 17 s warm, and 5 s of imports in each host. Its C++ wrapper was no faster (345 against 329) |
| Wide layers | Lockstep: the function is a generator that yields at each product with a large weight, so one product serves 4 micro-batches | A default micro-batch of 256. It changes batch normalization and in-batch negatives, costs token-heavy models 11% to 13%, and leaves 16 tasks in a step of 4,096 samples |
| Varying sizes | Symbolic sizes, whose guards are evaluated for each micro-batch | Buckets of padded sizes: padding can change a model's result |
| Anything else | The micro-batch runs the user's code. Whether it does depends only on its samples | A program for each partial size |
| `assert` and other conditions on tensors | The captured outcome, and an output that says whether it held | Refusing them excludes `nn.TransformerEncoder` with a mask |
| `pack_padded_sequence` | The same packed rows with a symbolic count, and recurrent layers as masked loops over the padded steps. Serving exports share this | Passing the padded tensor as `data`, which would change a model that reads `data` itself |
| Dropout | PyTorch's generator, whose state each micro-batch keeps | Inductor's Philox: the comparison with eager execution would be impossible |
| Evaluation | The stored scoring graph | A second program: a loaded model would need a compiler, or have other metrics than training reported |
| `"auto"` | Operations of one epoch, counted on a fixed micro-batch | Timing, `epochs` or the host count: a resume or a retry would choose differently |

A [known kind of failure](../bugs/program-cache-changed-results.md) of the model to compile is cached, and `"auto"` then traces. A failure of the host (no compiler, no memory,
a full disk) is an error, since tracing would give that host other bits. Invalid generated code counts as the model's
only if an empty file compiles.

A commit of 0.4.1 resumes in either mode. Its later steps have other rounding than that release's in any case.

## What a program may contain

Independent tests of 0.5.0 found seven ways in which a program silently differed from the code. All passed the one comparison at the launch.
Since 0.5.1, lists decide, and the comparison is only a backstop.

| Question | Choice | Rejected |
|---|---|---|
| Python calls | Those of a stored graph, reads of metadata, and `register_hook`, observed in a real pass at each launch | A list of known failures. Capturing `tensor.data = value` as a copy: earlier aliases keep the old values in PyTorch |
| Hooks that no tensor shows, as on an accumulator | The captured backward pass must make each call of the real one | Reading the hook dictionaries |
| Operators | Generated code for a tested list, and a call of ATen for the rest | Refusing the rest, which would trace a model for one `topk`. Correcting each decomposition |
| Buckets | ATen for each rounded operator between untrained values and a jump, followed through storages | Only `//`: `log10(x).floor()` and `linspace` have the same defect. ATen for trained values too, whose last bits differ anyway |
| The launch's tolerance | 0.2% of each tensor and feature, if the error repeats on two perturbed inputs and is 4 times the effect of a change of the last bits | A fixed 0.2%, which a switched ReLU or a saturated softmax can exceed. Real micro-batches, with which one night of a job could be compiled and the next not |
| Commits of 0.5.0 | Resume with any program, or none | Comparing fingerprints: a job that was right can now have other roundings, or be traced |

The programs of the benchmark's four models have the same bytes as in 0.5.0, both their library and their Python function. HSTU with shared requests
gains a check of its indices. With a cached program, the selection at the launch takes 0.6 to 1.5 s instead of 0.4 to 1.1 s, on a loaded machine.

The first list lacked `glu`, and a decoder of the tests lost its subgraph: an operator on tokens should get a case in
`tests/support/operator_models.py` and an entry. `smooth_l1_loss_backward` failed its case, with 0 for NaN, and is not listed.

## Measurements

One core, the dense model alone, 4 micro-batches of 64 samples, with each gradient added to the exact sums (a cluster
defers the large products instead). Thread CPU time, medians of 5 alternating rounds. "Traced" already has the fast product
kernel. The first four are the benchmark's models, and the others were written to find gaps.

| Model | Traced | Compiled | In lockstep | Compilation, s |
|---|---|---|---|---|
| DCN | 798 (767 to 809) | 717 (704 to 732) | 673 (664 to 683) | 10 |
| Attention | 358 (339 to 369) | 236 (233 to 237) | 228 (212 to 231) | 12 |
| DIN and MMoE | 239 (230 to 254) | 167 (164 to 175) | 156 (153 to 161) | 10 |
| HSTU | 446 (390 to 456) | 232 (209 to 256) | Not used | 11 |
| HSTU with 8 samples per shared request | 149 (149 to 163) | 81 (80 to 85) | 75 (70 to 78) | 18 |
| `dlrm` | 189 (183 to 200) | 139 (135 to 140) | 126 (123 to 128) | 8 |
| Transformer with dropout | 1,742 (1,463 to 1,808) | 608 (563 to 641) | Not used | 16 |
| 6 experts on 100 features, read by name | 349 (340 to 355) | 186 (181 to 203) | 166 (166 to 174) | 26 |
| xDeepFM | 372 (359 to 391) | 223 (208 to 225) | 215 (197 to 219) | 11 |
| FiBiNet | 217 (206 to 230) | 136 (133 to 139) | 124 (118 to 135) | 11 |
| Token mixer | 266 (259 to 286) | 123 (118 to 151) | 121 (119 to 130) | 14 |

In an earlier run, a GRU of 64 steps went from 317 to 153, and an LSTM only from 175 to 162, after a minute of compilation.
Lockstep gains 2% to 11% here, less than expected: one core has all the memory bandwidth. A warm launch spends 1.2 CPU seconds
on DCN's program, for its key and its comparison with the code.

Each later change by itself, in single runs:

| Change | Where | Before | After |
|---|---|---|---|
| Inline `exp` instead of a call of SLEEF | HSTU's largest SiLU kernel | 10.0 | 7.0 |
| Store a computed operand that is broadcast, and load masks as vectors (measured together) | HSTU's kernels | 98 | 69 |
| A vectorized Mersenne Twister with PyTorch's masks | The transformer's dropout | 746 | 65 |
| One input for all features that are read by name, copied by one kernel | Inputs and their gradients for 100 features | 26 | 9 |
| `conv1d` as a product | Passes of a convolutional sequence model; of xDeepFM | 103; 224 | 50; 165 to 195 |

What limits it now: products take 60% to 90% of the passes. Python takes about a fifth of a DIN worker's time, because each call
follows a kernel that has emptied the caches.

## Stacked weights

Rankers that nobody had tuned to showed that only a plain `nn.Linear` weight got lockstep and a deferred gradient. Experts in one parameter of
three dimensions wrote their whole gradient for each micro-batch, `weights[i]` added it to a tensor of zeros, and `einsum("bd,edh->beh")` copied the weight.
`weight_matrices.py` now follows each matrix through views, copies and sums with zeros, to its product or its parameter. Any operand that depends only
on weights is shared in lockstep. Both passes and the exact sums, in three alternating runs on a loaded machine:

| Model | Before | After |
|---|---|---|
| MMoE with 8 experts in `einsum` | 167; 188; 178 | 137; 127; 150 |
| Cross layers `weights[i] @ x`, of width 1,293 | 265; 203; 201 | 156; 139; 164 |
| RankMixer, with a layer of 256 by 512 for each of 8 tokens | 236; 229; 245 | 219; 233; 218 |
| The same in a job of one host of 4 workers, median step, with one digest | 317; 314; 303 | 283; 271; 309 |

RankMixer gains little: storing the operands of such narrow matrices costs 20 of the 32 that the sums did. Batched products are not merged in lockstep,
since they already reach 172 GFLOP/s and their results would need another copy.

| Other models, single runs | Ours | Plain PyTorch, 256 samples, MKL's fast kernels | What remains |
|---|---|---|---|
| MaskNet | 165 | 124 | Products |
| AutoInt | 115 | 107 | |
| PLE with batch normalization, 16 experts | 186 | 163 | Python takes a quarter, for its many small tensors |
| Wukong | 195 | 151 | 27 in transposing kernels |
| xDeepFM with vectors of width 64 | 373 | 342 | 150 in scalar kernels, which Inductor writes for a transposed outer product |
| FinalMLP | 167 | 257 | |
| DIN with Dice | 166 | 259 | |
| BST | 392 | 881 | |

Our column includes the exact sums and the embeddings' copies, and most of the other one is from a quieter minute. **So a model that is only wide
layers is no faster than MKL on one core.** Whole jobs on 2 hosts of 2 workers, with a batch of 1,024 on the request log, in three alternating runs on a loaded machine.
TorchRec ran without `torch.compile`, and the reference was not run:

| Samples/s | shardembed | TorchRec | Ratio of medians |
|---|---|---|---|
| MaskNet | 14,184; 13,386; 17,711 | 9,956; 11,836; 10,858 | 1.31 |
| PLE | 13,413; 13,872; 13,805 | 10,403; 9,408; 10,346 | 1.33 |

| Not built | Why |
|---|---|
| Epilogues in the product kernel | All elementwise kernels of DCN take 14 of its 581 |
| Lockstep for weights from 2^14 instead of 2^16 values | Built: within the noise on PLE, DIN and two others |
| Replaying the main program from a tape, as for subgraphs | An estimated 15% of PLE's passes and 5% of DIN's. It needs calls of PyTorch and lockstep on the tape |

## Shared requests

`get_requests()` leaves the choice of the user-side features to the model. The alternative, finding the subgraph that reads
only a sequence and running it once for equal IDs, needs no column and no edit. It was not built: it cannot tell which pooled and
dense features are the user's, and dropout in that subgraph would change the result.

A micro-batch of one request is split in two, since a symbolic size must be at least 2.

## What failed

- The first guess was that PyTorch's dropout costs 2 to 5 ns per element. It took 9 ns, over half of a transformer's time.
- The comparison with the code refused `torch.autocast`: the gradient of a bias before batch normalization is only noise. Its
  tolerance now includes a share of the largest gradient.
- Inductor traces the graph again with other strides, so a captured `view` failed. Views that nothing writes through are reshapes.
- The decomposed GRU draws its dropout in another order than PyTorch's, and is refused by the comparison.
- A length that the code reads from the mask is a size without a hint, on which Inductor's slices failed. The capture now
  asserts that it is from 2 to the dimension's size. A trimmed DIN went from 144 (traced) to 80.
- A product of micro-batches in lockstep gives each a slice, whose alignment a BLAS call could see. Such a slice is copied.

## Details of the implementation in 0.5.0

### Compiled execution

With `model.execution = "compiled"`, each host compiles the forward pass, the loss and the backward pass into one
program before training. PyTorch's Inductor fuses the elementwise operators, and the matrix products run in
shardembed's kernel. `"auto"` selects this if one epoch has at least 4,096 samples and 10^12 operations (about 20
core-seconds), and the model can be compiled. That depends only on the job and its input, so `reference` and
`validate` select alike.

| Topic | Behavior |
|---|---|
| Cache | A compilation takes 10 to 35 s on one core. The program is stored in the kernel cache, and applies until the model's code, constants or shapes, PyTorch or shardembed change |
| Results | They differ from traced execution in rounding only, and dropout has the same masks. Every launch compares both on a fixed micro-batch. Commits store the choice, and a resume with the other is refused. Commits of releases before 0.5.0 resume with either |
| Variable sizes | Sequences without `max_length`, `get_unpadded_sequence`, `get_bags`, boolean masks and `vectors[:, :lengths.max()]` need no padding and no further compilation |
| Wide layers | A worker runs up to 4 micro-batches side by side, and reads each large weight once for all. Each keeps its own bits, so `micro_batch_size` needs no tuning |
| Zeros | Products skip repeated rows, gradients of zero, and units that a ReLU makes zero for many samples. That changes no bit |
| Evaluation | Runs the scoring graph, as a loaded model does |

These do not compile: a tensor's value as a size other than the end of a slice, and a
recurrent layer with its own `dropout` or without `max_length`. `"auto"` then prints the reason and uses `"traced"`. It does
so above 10,000 operators too: a GRU of 64 steps has 3,000, and compiles in up to a minute.

### bfloat16

The forward and backward passes of MLPerf's DCN then take 57% of the time, those of the attention and DIN benchmarks 75% to 80%,
and those of HSTU, which memory limits, about the same. Means over 5 seeds, or 3 for the synthetic log:

| Data, model | AUC in float32 | Spread of the seeds | Change in bfloat16 |
|---|---|---|---|
| Criteo sample, `dcn_v2` and `dlrm` | 0.7307, 0.7347 | 0.0055, 0.0063 | +0.0006, +0.0006 |
| MovieLens-100K, `dcn_v2` and `dlrm` | 0.7806, 0.7781 | 0.0047, 0.0037 | -0.0005, -0.0002 |
| Synthetic request log, DIN and HSTU | 0.6649, 0.6686 | 0.0003, 0.0031 | +0.0001, -0.0001 |

These runs are short. Compare a long job of your own:
