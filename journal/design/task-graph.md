# The step as a task graph

## Problem

Release 0.2.0 drove a step from an asyncio loop in the agent, with threads for sockets and indexing.
Its links were a third idle and its cores a quarter, and tuning had been exhausted
(journal/design/step-pipeline.md). A timing probe in C, in which workers run a precompiled graph and move the
bytes themselves, was 1.5 to 2.1 times as fast.

Unless stated, figures are median steps of single runs of 70 to 300 steps on 4 hosts of 4 workers, on
a virtual machine whose other 16 cores were busy. The same run varied by up to 30%.

## Design

| Question | Choice | Rejected, on paper |
|---|---|---|
| When is the graph built? | Once per plan. A node is a parallel loop whose task count is set in each iteration, and edges may cross iterations | Per step, as in the probe: about 900 tasks to list, and more with every host |
| Who indexes? | Workers, as low-priority tasks, with an allocator in shared memory | Agent threads, which preempt tasks on the critical path |
| How is a step redone? | A second copy of the model and gradient nodes, behind a conditional edge | Resetting counters while frames of the first attempt arrive |
| How do agent and workers interact? | Two pipes. The agent takes no lock | Robust mutexes: a killed holder leaves broken lists, and a suspended one blocks the agent |
| How does `grid` work? | A frame names its destination, and any other host forwards it | Bundles that a relay decodes and encodes again. See journal/design/message-batching.md for what that cost |
| C module? | None. `readv`, `writev` and `epoll_wait` need no `msghdr`, and LLVM has atomics | A compiler at installation |

Two things still run in the agent beside a step: input decoding, and marking rows for the next commit.
Marking has the whole model phase as slack, and moving it would have put the snapshot buffers in shared
memory. Summaries, step sizes and the calls of the index kernels are Python tasks. A worker has one
thread, so they wait for no GIL; the decisions together take about 1.5 us per `marketplace` sample.

## Gains

| State | `marketplace`, 5 Gbit/s | No limit | `multihot`, 5 Gbit/s |
|---|---|---|---|
| 0.2.0, directly after the first run of the next row | not run | 99 ms | not run |
| The engine alone, with 0.2.0's kernels | 124, 116, 117 ms | 79, 67, 60 ms | 39, 32 ms |
| With the index and model kernels, the page decoder and relocation | 95 ms | 66 ms | 35 ms |
| The probe, alternately with the previous row | 107 ms | 62 ms | 33 ms |

Without relocation the bytes need 112 ms of a 5 Gbit/s link, so the engine alone fills it to 90% to 96%.
The probe does not relocate rows, which is why it is slower there. The noise hides the kernels' gains in
this table; their own journals have paired measurements.

Microseconds of a core per sample in the last two rows, without a link limit:

| | Encode | Model | Update | Index and decode | Sockets | Other tasks | Idle |
|---|---|---|---|---|---|---|---|
| Engine | 32 | 63 | 34 | 29, and about 10 in the agent | 63 | 6 | 26 |
| Probe | 25 | 56 | 21 | 30 | 84 | | 29 |

The probe's sockets cross a bridge and ours used loopback, so that column flatters the engine. The
probe packs to a fixed 24 bits, and has no checksums or range checks.

## Settings that changed nothing

Two runs each on an otherwise idle machine with slower memory, before relocation was chosen, in ms:

| Setting | `marketplace`, no limit | `multihot`, 5 Gbit/s |
|---|---|---|
| Default | 98, 103 | 50, 48 |
| Workers at nice 0 instead of 10 | 103, 107 | 53, 50 |
| No spinning before a sleep | 96, 97 | 52, 47 |
| 2 ms of spinning instead of 50 us | 94, 102 | 48, 45 |
| Indexing 6 steps ahead instead of 3 | 98, 102 | 48, 49 |
| Frames of 128 KiB; of 512 KiB | 105, 105; 101, 100 | 49, 47; 49, 47 |
| Send buffers of 3 MiB instead of 768 KiB | 98, 95 | 50, 50 |
| One pinned core per worker | 99, 103 | 46, 49 |
| No standby poller | 94, 102 | 47, 49 |
| `plan.early_replies` | 101 (one run) | 48, 45 |

Long spinning and early replies may gain 4% on `multihot`, which two runs cannot show. Both stay off.
Spinning would also hide idle cores from monitoring. The standby poller stays for PyTorch tasks of
hundreds of milliseconds; we did not measure it with those. Cores were 10% to 12% idle: hosts wait for
each other twice in a step, and their speeds differ from step to step.

## Index kernels

Microseconds per sample on one core. In a running job they take about 1.6 times as long.

| Change | `marketplace` | `multihot` |
|---|---|---|
| Listing requests without unpredictable branches or index wraparound | 5.7 to 3.7 | 4.0 to 4.1 |
| Row blocks found in vectorized passes | | 4.1 to 3.3 |
| The round packed into the sort key | | Arranging requests: 0.9 to 0.6 |
| Vectorized group counts and an unrolled radix sort | | Arranging updates: 5.3 to 6.0 |
| A prefetch for the gather after the sort | | 6.0 to 4.9 |

We blamed a chain of increments for the time of the updates, from a profile that was cut too short. The
hot instruction was a cache miss. In whole steps these gains are within the noise.

Later, a pooled table with one row block and at least 4 IDs per bag got a loop per bag, and owners began
to keep one gradient reference per request instead of per row. On `long_bags` with 2 hosts of 4 workers,
listing the requests fell from 17.2 to 7.2 us per sample, and indexing the owned rows from 27.0 to 23.4.
That is one run each, and the second machine state was worse: its other tasks took 7% to 45% longer.
`multihot`, whose long bags are split by rows, did not gain.

## Row updates

On real lists, an update took 27.5 us per sample, 20.0 with all rows in the cache, and 17.5 without
reading gradients. Without the bursts of first prefetches it took 32.6. Prefetching sources to L2
instead of L1 took 34.5 against 30.0, and a branch-free source lookup 29.1. We kept none of these.

## Bugs on the way

- A slot's flags were not reset, so step 32 took the snapshot branch of step 0.
- The first step of a generation could start before the replicas were filled, because the agent passed
  samples first. One of 74 cluster tests had a wrong digest. A test now delays that task, and another
  delays random tasks.
- Numba unpickles the argument types in a cache index before it compares the source stamp, so renaming
  a class broke start-up with an old cache. The stamp is now part of the version that it reads first.
