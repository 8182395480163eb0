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
| Dropout | PyTorch's generator, whose state each micro-batch keeps | Inductor's Philox: the comparison with eager execution would be impossible |
| Evaluation | The stored scoring graph | A second program: a loaded model would need a compiler, or have other metrics than training reported |
| `"auto"` | Operations of one epoch, counted on a fixed micro-batch | Timing, `epochs` or the host count: a resume or a retry would choose differently |

A failure of the model to compile is cached, and `"auto"` then traces. A failure of the host (no compiler, no memory,
a full disk) is an error, since tracing would give that host other bits. Invalid generated code counts as the model's
only if an empty file compiles.

A commit of 0.4.1 resumes in either mode. Its later steps have other rounding than that release's in any case.
