# The identity of a user's model

## Problem

A factory can read numbers from files and the environment, so equal source and weights need not give
equal scores. Release 0.4.1 searched the model's objects for constants, and analyzed its bytecode to
find out which of them a pass reads. Each test of that analysis found another case. It accepted a
constant that became `None` or affected only the input 77, and refused a run ID in a named tuple.
Every load imported the user's code, which broke `pickle` and made the gate need yesterday's files.

## Decision

Record the calls of one pass. The record has exactly the constants that the pass reads. Exports store
it and loads replay it, and hosts and resumes compare its hash.

## Which tracer

| Option | Start | Result |
|---|---|---|
| `torch.export` or `make_fx` with symbolic sizes | 1.4 to 2.0 s to import SymPy and Dynamo, on each host | Not built beyond a prototype. Fake tensors guard on sizes inside operators, so `vectors[:, :5]` fixes a range of lengths although the call works for all. `export-serving` shows these limits. `.pt2` is a pickle, tied to one PyTorch release |
| `torch.jit.trace` | | Not tried: deprecated, and a branch on a size leaves no guard |
| **A `TorchFunctionMode` on real tensors** | No import | Chosen |

The recorder stores calls of PyTorch's Python interface, such as `functional.linear` or `torch.gru`.
A replay makes the same calls, so it has the bits of the module at every size, and selections by a mask
need no special case. A size or an `item()` is a subclass of `torch.SymInt` that holds its value and
records arithmetic. Only Python's own use of the value (`if`, `range`, `hash`) records a guard. A
`TorchDispatchMode` below it reads each operator's schema for writes and random draws, and notices
operators that bypass Python.

Each trace runs in a fork of a process that has run no pass. A lazily filled cache is therefore part of
the graph, and no traced number stays in the user's objects.

| Guard | Treatment |
|---|---|
| On a tensor's values | Refused. Forcing the other branch was rejected: it would run code, such as an alert, that no input has reached |
| The same in an `assert` or in PyTorch's own code | Kept as a check in scoring. This admits distributions and `pack_padded_sequence` |
| A comparison of a size | Another graph. Sizes next to the compared integers are tried before training |
| A converted sample count | Padding, if half of a micro-batch keeps its scores when padded |

The first search varied only sequences without `max_length`, each from one fixed input. It found 5 of the 8
paths of three sequences with one threshold, and missed the middle one of a trimmed sequence with two. Such
models trained and then raised in scoring. Each input that adds a graph is now varied again, one sequence at a
time. No search finds every path: `if length > 5000` or `split(300, 1)` still trained and then raised in scoring.

The search is therefore followed by a coverage check of each guard that has only one traced outcome:

1. Each size that it reads is observed by replaying the graph without guards. One replay has sequences of 2^20
   elements, the longest bag, with large tensors as sizes only. It reveals a threshold inside a call. If it fails, as
   with a table of 500 positions, a bisection finds the longest accepted length.
2. A condition on one varying size is evaluated for all its values, under the earlier conditions of the path.
   The smallest value without a graph becomes a new input. A condition on several sizes counts as reachable.
3. A reachable outcome needs no graph if the code raises there. A fork negates the guard to find out.
4. Other sample counts are all tried, or padded. Any other reachable outcome is refused.

| Rejected option | Reason |
|---|---|
| Longer real inputs | Attention needs memory for the square of the length |
| Require `max_length` for any guard downstream of a sequence | Refuses `math.sqrt(query.size(-1))` and every `nn.GRU` |
| Record the forced branch as a graph | It fails on the small input, and impossible combinations use up the 16 graphs |

`len`, `min` and `max` are replaced in the globals of the user's modules, as `torch.fx.wrap` does.
Otherwise `len(dense)` would pad each request to a full micro-batch.

The graphs are compared with the code on perturbed weights. That catches what the recorder cannot see:
other threads and `manual_seed`. `eval()` is inside the graph, since it may fold trained values.

The training graph is only hashed. Autograd's own formulas follow from the forward pass, so only hooks and
custom backward functions are recorded. A compiler can run `make_fx` on the module with
`TensorEmbeddingBatch`: the trace has already shown that its Python code depends on no tensor's values.

## Measurements

A DIN with an MMoE over 21 features and 64 history items, on 3 cores of a busy AMD EPYC virtual machine.
Medians of 3 alternating runs, with their ranges:

| | Eager | Traced |
|---|---|---|
| `validate`, s | 4.7 (4.5 to 5.0) | 5.4 (5.2 to 5.6) |
| `train` of one step, s | 7.3 (7.2 to 7.3) | 7.8 (7.5 to 8.0) |
| `predict` of 16,384 rows, s | 5.8 (5.4 to 5.9) | 5.4 (4.8 to 5.8) |
| `load_model` and one row, CPU s | 2.2 (2.2 to 2.3) | 2.3 (2.2 to 2.4) |
| One more row, CPU ms | 1.6 (1.5 to 1.9) | 2.1 (1.8 to 2.4) |
| 8,192 rows, CPU s | 1.27 (1.23 to 1.29) | 1.35 (1.30 to 1.50) |

Its graph file has 8 kB. In single runs, tracing added about 0.25 s for one linear layer and 2 s for 600.
Built-in models without `model.loss` are not traced.

Release 0.4.1 wrote 208 exports in its own tests of constants. The reader that remains, without the
bytecode analysis, gave 0.4.1's scores bit for bit for 206, and its error for the other 2.

## Models without a graph

An eager model was at first compared only by its source and its outputs on fixed samples, which missed
a cap of 1e12 that became 1e10.

| Option | Result |
|---|---|
| Hash every value that a new instance and its modules hold | Rejected. It is 0.4.1's search again: it cannot read a library's objects, misses a read in the forward pass, and refuses caches and start times |
| Trace the fixed samples with their branches taken | Rejected. It misses the constants of every other branch |
| **Hash the files and environment variables that the code reads**, as build systems do | Chosen. It is independent of the CPU and of where the code keeps a value. An unread key of a file counts too, so `model.ignored_constants` exempts inputs by name |

An audit hook sees Python's `open`. Arrow and safetensors open files in native code, so a profile
function also records each existing file whose path the user's code passes to a library. A file that
the code writes is an output. Only the variables that the user's code reads itself count, since
libraries read `HOME` and their own settings. Nor do the files that load code: at first Numba's cache was
recorded when a model's call was the first to use a kernel, and loads with another cache were refused.

A commit of 0.4.1 has a hash of each constant. A resume recomputes them, and refuses a changed, new or
missing one. With a built-in model, 0.4.1 did not store which parts of a loss's variable it had left
out, so such a variable is refused too, with the line that accepts it.

## Other choices

- **Large constants.** Every manifest has the graph file, so one above 4 MiB is omitted, and
  `shardembed export` traces it again. Rows of the dense table would be stored once, but change digests.
- **Eager models load in the caller's process.** A subprocess would isolate their imports, but
  `dense_module` could not be an instance of the user's class, which two-tower models need for their
  towers. `shared_layers.py` therefore stays, for the checks and for these loads.
- **`torch.jit.script`** is disabled around the import and the factory. `PYTORCH_JIT=0` has no effect
  in a process that has imported PyTorch.
- **float64 buffers** that only a warm start has exact values for are declared in `model.exact_buffers`.
  Inheriting the storage type would make the dense layout depend on an export that a resume may lack.
- **Small micro-batches.** The checks repeat with full ones if the model rejects others, as public DCN-v2
  code with `squeeze()` does. Only then is the input listed, to try the sizes that the job has.

## What failed

- A resume of a commit of 0.4.0 or 0.4.1 at first compared only the fixed samples, since the new record
  has no paths to match the old one's. The coordinator's worker template now runs the reader of old
  exports on a new instance. That omitted the loss's variables, and new and missing constants.
- `requires_grad_(False)` in an `eval` method was recorded as a call. Its replay froze the parameters
  that the workers train, since no schema declares that write. Calls that only concern autograd are omitted.
- Two traces of one job differed if an earlier job of the process had filled a module-level cache. A
  varying constant is now refused only if two new imports differ.
- `reference` refused every model with `torch.autocast` for hidden state, also in 0.4.1. Its own
  `autocast(enabled=False)` block kept PyTorch's cache of cast weights alive. The first guess, an
  exception in `autocast.__enter__` under a function mode, was wrong.

## Details of the implementation in 0.5.0

### Model code

With `model.execution = "eager"`, or from a release before 0.5.0, there is no graph. Keep the code of such an
export, and pass it as `--code-directory`. A warm start with `training.max_steps = 0` gives the
weights new code, or a graph. A load of the code refuses these differences with exit status 2:

| Record | Covers |
|---|---|
| SHA-256 of the source, since 0.3.0 | The modules of the factory and the loss, and those that they import from their own packages or the job file's directory. Comments and formatting may differ, if the Python version is the same |
| Hashes of files and environment variables, since 0.5.0 | Those that an eager model reads |
| Outputs on fixed samples, since 0.4.0 | Bags of up to 3 IDs and dense values up to 1e6. Since 0.4.1 also full bags of up to 512 IDs, within 3%. Outputs that rounding can change, as with bfloat16, are omitted |
| Constants, in 0.4.0 and 0.4.1 | Numbers and small arrays that are attributes of a layer are restored. Others are compared. A missing number is refused |

Such a load imports a module again if your process has already imported it, unless it is installed and unchanged,
or the second import fails or makes the factory fail. Several loaded models may have different code under one module
name. `pickle` can therefore fail for their classes: save the `state_dict`.

### Micro-batches and state

| Element | Behavior |
|---|---|
| Tied parameters | Assign one `nn.Parameter` to both attributes. It is stored and updated once. The forward pass may tie them too, before their first use and in both modes |

| Element | Behavior |
|---|---|
| `train` and `eval` methods | Evaluation and scoring see their effects, also on buffers. If an eager model overrides `eval`, evaluation runs on a second instance, with a copy of the weights in each worker |
| Layers built at module level | Each instance of the model has its own weights, mode and attributes of such a layer. Random initial values need your own seed |

Before training, each host runs the model on fixed micro-batches. It stops with exit status 2 and
names the cause if:

- two runs on the same micro-batch differ, or two calls of the factory give different values;
- a number, tensor or container attribute of a module changes from call to call, as a step counter
  does (register it as a buffer instead);
- a result depends on an earlier call, as with a random constant that the first call draws, or a cache
  of the weights that the module's `train` method does not clear;
- the forward pass writes to a parameter, also through `.data` or to a frozen one, or replaces it by a new one;
- a parameter that `state_dict` omits gets a gradient;
- the forward pass reads a view of a parameter or of a changing buffer that the constructor took;
- the forward pass or the loss raises an exception. The check first retries with equal bag lengths for all
  features, with full sequences, with full micro-batches, and with labels of the training data instead of 0 and 1.
  A model that rejects small micro-batches, as with `squeeze()`, is refused only if a step or an epoch ends with one.

The check cannot see a branch of an eager model that the fixed micro-batches do not reach. If such a branch writes to a
parameter, the job ends there with status 2.

### Tracing

The check evaluates each condition for every size that an input can have, so an accepted model scores whatever its code
accepts. It compares the graphs with your code at small sizes, at a length of 257 and next to each threshold.

### Mixed CPUs

You can enable the setting when you resume a job, to move it to other CPUs. The digest of a PyTorch
model then differs from the reference's, because the earlier steps used other arithmetic. Changed
model code is still refused, except that a commit of a release before 0.3.0 is then checked only for
the names, shapes and types of its dense tensors.
