# Cost model

## Problem

Plans are compared by predicted step time, and refused by predicted memory. The targets are 5% for
bytes, 20% for time and 15% for memory. docs/planner.md has the current table. All runs shared their
cores with other work, at load averages from 13 to 139 on 32 vCPUs, so bytes and memory are reliable
and times are not.

## Bytes

Counting requests from the statistics, times the encoded sizes, was within 2% in the first runs and
needed two corrections. With relocation and no packing it was 18% too high, because it charged every
shared row for a float64 gradient; only repeated lookups produce sums, and about 40% of those are
exact in float32. It is now within 3.3% in all runs, which include these, at load averages over 80:

| Case | kB per sample | Error | Busiest link / mean |
|---|---|---|---|
| `marketplace`, 16 million rows, 4x4, no relocation | 66.8, 67.8 | +2.5%, +0.9% | 1.003 |
| `uniform`, the same | 90.6, 91.7 | +1.3%, +0.1% | 1.013 |
| `multihot`, the same | 14.5 | +1.1% | 1.006 |
| `marketplace`, 2 million rows, 16x1 | 97.8 | +0.7% | 1.039 |
| The same with sorted IDs | 97.0, 99.1 | +1.4%, -0.7% | 1.045 |

## Memory

The first guess, 300 MB per process and five times a step's traffic, was 7% to 41% too high. Workers
fork from one process, so each added one costs about 10 MB. Buffers were underestimated instead: a
least-squares fit gave 2.1 times the model input, 1.4 times the traffic and 560 bytes per lookup.

That fit also found 140 MB for three or more hosts, which we took for parity buffers. It vanished
when the benchmark read the arena's size from its file instead of adding proportional set sizes, which
probably counted pages twice while processes exited. The last correction was for relocation, where
`multihot` with `dedup` exceeded the prediction by 15%.

## Time

The first constants came from kernels on an idle core. Under load, the same tasks took two to three
times as long, and the constants now describe a busy host. `max(link, workers)` plus an exposed part
predicted about 120 ms for a step that took 155, with 112 ms of link time. The root of the sum of
squares, which allows for I/O threads and workers sharing cores, predicts about 140.

Adding the cost of messages to that of bytes chose the grid for 64 hosts at 100 Gbit/s, at 245 kB per
sample instead of 136. The two overlap, and on such links the I/O threads are the limit.

Runs that the workers limit are still predicted 40% to 62% too fast. The agent used about 120 ms of
CPU time per `multihot` step, three times the model's, part of it for the traffic shaper. A fit to
that would cap every fast link at about 4 Gbit/s per I/O thread, which unthrottled sockets
contradict, so it was not adopted. On 256 real hosts a step took 0.97 s against a predicted 0.31.

## Calibration

The first CPU probe took the median over an 8 MB table. Under load it reported such slow cores that
link-bound jobs were planned as compute-bound. It now takes the fastest of 400 passes over 256 kB.
That still varies from 64 to 100 ns, so differences under a factor of 1.7 are ignored.

The link probe read 0.13 Gbit/s on a 1 Gbit/s link with medians, and 1.07 with the fastest
repetition. At a load average of 120 it read 2.7 on a 5 Gbit/s link, and on 64 real hosts 56 to 307
MB/s where 135 to 175 were sustained: 0.3 s is too short on noisy machines.
