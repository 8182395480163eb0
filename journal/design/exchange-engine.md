# One engine for every sharding and scheme

## Problem

The plan space is five shardings, two schemes, three routes and hot rows, per table, and every
combination must give the reference's bits. A code path per combination would be untestable, and a
Python loop over 600 tables costs more than a step.

## Decision: requests and sum lists

A step's lookups are a sparse matrix from rows to bags. Every scheme is a way to factor it into two
matrices with the link between them, whose inner dimension we call *requests*. `pooled` has one
request per bag and shard; `dedup` one per distinct row. The owner only ever sees "sum these rows,
then apply this gradient to them". Replicated rows are requests without a reply, dense parameters
are a replicated table, and local or relocated rows are requests without a message.

All vector work is then one loop, "for each output, add these encoded sources", with three
endings: encode into a message, write a model input, or run the optimizer. A source is a 64-bit
reference to a table row, a gradient or a vector inside a received message, so no float64
accumulator array exists and nothing is copied before it is summed. The random-plan test passed on
its first run, which we put down to there being so few paths.

Options that we rejected on paper, without measuring:

| Option | Why not |
|---|---|
| Every worker runs the same program and does its own socket I/O | Static load balance, and fencing needs every worker's cooperation |
| Index tasks split over workers | Needs partitioned hash tables and merges. One thread per step, several steps ahead, takes 9 + 7 us per sample and runs in the pipeline's gaps |
| A task queue with atomics in shared memory | A `SOCK_SEQPACKET` pair that all workers read needs no atomics and returns errors. It cost 17% of the driver's time and could not reorder queued tasks, so we later built the queue after all (journal/design/step-pipeline.md) |
| One gradient exponent per table | A table with one sample in a batch has a bound that jumps by 10^4 between steps, so 600 tables would redo most steps. One exponent for all tables redid only step 0 in five jobs |
| Exact sums without a grid (superaccumulators) | Hot rows mix gradients 2^20 apart, so the slow path and wide messages would be common |
| Updating rows before all hosts' magnitudes are known | An overflow would then need a rollback instead of a redo. It would hide up to 12% of a compute-bound step (predicted) |

## Shared memory

Shared memory gets no huge pages by default. `MADV_COLLAPSE` converts it anyway, and other processes
then map the huge pages too. Two surprises: it did nothing when the mapping was not aligned to 2 MiB,
which the kernel does not do for such a memfd, and `mmap.madvise` holds the GIL. The arena now maps
itself at an aligned address and calls libc.

## Workers are forked from a template

Importing PyTorch and loading kernels takes over a second per process. With a template, a host pays
that once, the workers share its pages, and fencing is simply "kill all workers and fork again".

## A replica check that was not enough

The first version compared checksums of replicas and owners at each commit. The fault campaign
flipped a bit in a replica of a dense row: the model read it, the owner's next update overwrote it,
the checksums agreed, and a wrong model was committed in 2 of 2 jobs. Each host now keeps a running
checksum that subtracts a row's actual bits as it is overwritten. 16 of 16 flips were then caught.

## A stale kernel cache

Numba's cache compares only the file of the cached function, so an upgrade that changed an inlined
function would have kept the old machine code. The cache key now covers every file that a kernel's file imports.

## Details of the implementation in 0.5.0

### Processes

The host is the unit of ownership and the network endpoint. Its **workers** run the steps, on one
`memfd` that all processes of the host map. They are forked from a template process that has already
loaded the model, so replacing them takes milliseconds. The **agent** decodes input, marks the rows
that a step will write, commits, and supervises the workers. One agent is also the **coordinator**.
It takes part in membership changes and commits, never in a step.

### The engine

A step is one iteration of a task graph, which is built once per plan. A node is released when its
dependencies have finished and its messages have arrived, and its tasks then run in parallel. Nine
iterations are open at once.

Each worker runs one compiled loop: it serves the ready sockets, claims the most urgent task, runs it
and releases its successors. Vectors, updates, replicas, `deepfm` and `mlp` are compiled tasks. The
loop returns to Python for other models, to start the index kernels, and for a few decisions per step.
A compiled model is a Python function that calls native kernels: `models/compilation/`
builds it in a fork of the template, and `models/programs/` runs it.
An idle worker spins for 50 microseconds if it has a core of its own, and then sleeps. A standby thread
serves the sockets while all workers are in long tasks. The template rotates the workers that run a
PyTorch model or a large `mlp` over their cores every 10 ms, so that a slow core delays all of them equally.

The agent and the workers exchange requests through two pipes and share no lock, so killing the
workers fences the engine.
