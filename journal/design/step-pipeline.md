# The step pipeline

## Problem

The first complete version took 157 ms per `marketplace` step on 4 hosts at 5 Gbit/s. Its 67.5 kB per
sample need 112 ms of link. The rest had to be found in per-step traces.

All figures are median step times of single runs of 36 to 200 steps. The machine was a virtual one
whose other tenants, and our own tests, slowed its cores by up to 2 times. TorchRec, run in the same
periods, fell from its quiet 24,000 samples/s without a link limit to 12,600. So differences under
about 5% mean nothing, and we give the workers' model time per step as a gauge where it matters.

## What we tried

| Change | Result | Kept |
|---|---|---|
| 4, 8 and 14 rounds | 154, 150 and 157 ms | The planner chooses, up to 8 |
| Dense gradients overtake embedding gradients, so updates start early | Designed in; never measured alone | Yes |
| Workers at nice 10 (no link limit) | 145 to 129 ms | Yes |
| Workers under `SCHED_BATCH` or `SCHED_IDLE` | 154 and 144 ms, against 145 | No |
| One core pinned per worker | 134 ms at first, but a worker whose core also runs the socket thread starves | No |
| Step driver at nice -20 where permitted | 173 to 163 ms, with relocation | Yes |
| Index threads at nice 10 | p99 rose from 310 to 370 ms. We suspect that they are preempted while they hold the GIL | No |
| First replies before any other set-up, prefetching after them | The first reply leaves 3 to 7 ms into the step, instead of 4 to 17 | Yes |
| No task queued beyond one per worker | 161 ms, against 166 | No: within the noise |
| Socket buffers of 4 MiB, or automatic | 180 and 179 ms, against 161: urgent messages wait behind them | No |
| Socket buffers of 384 KiB | 162 ms, against 166 | No: within the noise |
| Three socket threads | 177 ms, against 161 | No |
| GIL switch interval of 50 us instead of 500 | 157 ms, against 163 | No: within the noise |
| Early replies, as soon as the step's own replies have arrived | 166 and 165 ms, against 162 and 167 without | No |
| Early replies, after the last micro-batch | 163, 157 and 162 ms, against 158 without | Behind `plan.early_replies` |

Late gradients (delaying those of rows that the next step does not read) were not built, because
early replies, which fill the same gap, gained nothing.

## Wrong guesses

- We expected 170 us of CPU per sample, and so idle cores. Under contention a host spent about 460 ms
  of CPU on a step of 1,024 samples: model tasks 110 to 160, updates 55, encoding 50, indexing 35,
  sockets about 100, and the driver and reader about 50. Cores were 68% busy at 5 Gbit/s.
- We blamed our own background tests, and stopped them. The idle machine was as slow: a random row
  took 77 to 89 ns, against 33 an hour earlier, and all 16 cores together read 65 to 73 GB/s.
- We thought that the idle time at the step boundary (20 to 25 ms) was the loss, and that filling it
  would give about 128 ms. Early replies do fill it, as the traces show, but the step is no shorter.
  While the workers are busy, the links deliver only 400 to 480 MB/s of 625.

## The bottleneck

At 1 Gbit/s the same code keeps the links 97% busy, so the schedule is sound. At 5 Gbit/s they are
61% to 67% busy, and the limit is CPU. With 8 Gbit/s a step takes 133 ms and without a limit 128, so
on this machine no link could bring it under that. Between that floor and the measured 160 to 180 ms
lies the socket thread: sampled in training, it ran 66% to 73% of the time, waited for the GIL for
20% and was idle for 7%.

That looked conclusive, and we split it into a sending and a receiving thread. Each then had slack
over a whole step, and the step took 168 ms against 165. Six threads took 180. The sender needs about
0.8 ms per 512 KiB frame (hash, copy, the bridge's packet processing, and waits for the GIL and a
core), which is no faster than the link, and more threads add GIL waits and take cores from workers.
Larger frames and default priorities changed nothing. We reverted the split.

`multihot` is bound by latency more than by either resource: in a 70 ms step the link is needed for
24 ms and the workers for 31. The phases (replies, model, the wait for the slowest host, updates) run
nearly one after another. With 1, 2, 3 and 8 rounds a step took 71, 67, 68 and 70 ms. Updating rows
before the magnitudes of all hosts are known looked like the change most likely to help there.

## Second attempt: wake-ups, not bytes or cycles

On an idle machine the code above took 141 ms at 5 Gbit/s, 100 without a limit and 66 on `multihot`,
with 30% to 42% of the cores idle. We sampled the interface counters every millisecond beside the
trace. A link was either full or idle for 4 to 20 ms at a time, mostly in the middle of the step: a
host had sent its replies, and its model was late with the first gradients. The model was late
because indexing and the socket thread ran on its cores, and because encoding waited behind
micro-batches that had already been queued in the workers' socket.

For most of this work other tenants stole 1 to 8 of the 16 cores, almost all as the latency of waking
an idle virtual CPU: 16 busy loops saw no steal at the same time. Runs then differed by up to 3
times. So we switched options every 4 steps inside one run, in all combinations, and fitted their
effects on the step time. The standard error is 2% to 5%; several values are separate runs.

| Option, switched inside one run | 5 Gbit/s | No limit | `multihot` | Kept |
|---|---|---|---|---|
| Index later steps after the model, not after the first replies | -6.9% | +1.5% | -1.0% | Yes |
| Index received requests after the next step's replies are encoded | +2.2% | -4.8% | -1.5% | No: within the error |
| All workers encode every round, not only the first and last | -2.4% | | -0.4% | Yes: simpler |
| Index and input threads at the workers' nice value | -7.0%, -5.3%, -1.3% | +2.7%, +0.8% | +1.9%, +1.9% | No: they hold the GIL |
| Workers at nice 0 | +3.2% | | +1.0% | No |
| Driver and socket threads pinned to one core each | +12.4% | +5.4% | +2.5% | No |
| Early replies (CPU-bound period) | +8.6%, +5.0%, +9.1% | | -2.4% | Still off |
| Frames and socket buffers twice, or half, as large | | +2.9% (twice) | +3.0% (half) | No |
| One update task per worker instead of four | -2.2% | | +0.3% | No |
| GIL switch interval of 100 us | +3.0% | | -1.9% | No |

These were compared in separate runs:

| Change | Result | Kept |
|---|---|---|
| Row kernels (journal/design/row-kernels.md) | `multihot` 66 to 54-57 ms | Yes |
| Together: a priority queue in shared memory, separate send and receive threads, exchanges that end on arrival, sorted updates | `multihot` 54-57 to 43-48 ms without steal. No gain under steal, and none on `marketplace`. Not measured one by one | Yes |
| Socket loops without the GIL (journal/design/mesh-transport.md) | `marketplace` 216 to 170 ms, and 173 to 141 without a limit; `multihot` 87 to 93. Single runs under steal | Yes |
| Index threads at nice 19 or `SCHED_IDLE` | Within 3% | No |
| Workers that spin instead of sleeping, all threads pinned | 144 to 130 ms and 43-48 to 41-43 without steal; no gain with it | No: it needs dedicated cores, and burns them |

**The queue.** Tasks used to be messages in a socket, with two per worker in flight, so an urgent one
could wait for two micro-batches, and the driver woke about 76 times per step. Workers now claim the
most urgent task with a compare-and-swap, and only a batch's last task wakes the driver. Arguments
that several batches share are pickled once per step.

**Ending on arrival.** An exchange of vectors used to end when the host's own messages had been sent
too. The host with the longest send queue, which is the one that everybody waits for, therefore began
its model and its updates last. Now only the reuse of a send buffer waits.

**A wrong guess.** We expected idle-priority busy loops to make a quiet test machine. They removed the
steal and made steps twice as slow: the scheduler often wakes a thread on a busy core, and relies on
an idle core to pull it.

### What all of it gained

Less than the rows above suggest. Median steps of short alternating runs, with about 1% steal:

| | Release 0.1.0 | With the kernels and the queue | Final |
|---|---|---|---|
| `marketplace` at 5 Gbit/s, ms | 162, 179, 180 | | 147, 156, 147 |
| `multihot`, ms | 62, 68 | 65, 61 | 72, 65 |

So `marketplace` gained 9% to 18%, and **`multihot` nothing that this comparison can show**. Its 43
to 48 ms came from a few minutes in which the machine was unusually fast, and we had no old run
beside them. The last changes may even have cost it something: its encoding took 20 ms per host
instead of 13, and its updates 34 instead of 25. We suspect the later indexing, which now preempts
those tasks, and did not verify it.

The side-by-side ratios rose more, from 1.88 to 2.29 on `marketplace` and from 1.11 to 1.47 on
`multihot`. Cheaper commits, longer runs, another machine for `marketplace` and a slower TorchRec all
contribute. One further `multihot` pair, beside nine reference runs, gave 50,008 against 28,120; we
restarted the series because of that load, and aborted the `uniform` run that followed it.

Still untried: updates before the global overflow check, late gradients, and commits that read
relocated rows where they are. At 1 Gbit/s those rows now cross the link twice before each commit.

## Row updates before the summaries

Workers were idle for 6% to 12% of a step, nearly all between the last micro-batches and the summaries: some workers have
no micro-batch left, and every host waits for the slowest. The row updates, a quarter of the step, followed that gap. They
waited for the summaries for three reasons:

| Reason | Now |
|---|---|
| No row is written if a gradient is not finite | Pre-images undo the step. Without them, updates still wait. An update that is out of range is reported after the summaries, so the error is that of the reference |
| No host reads a row any more | Each host that reads a row sends a gradient for it, in that round or a later one |
| All hosts have marked their rows, and so finished the previous step | A host sends the gradients of its last round but one only after it has marked. That needs no message |

`uniform` on 4 hosts of 8 workers, on an idle EPYC of family 25, in microseconds of a core per sample. Each is one run:

| Updates | Rounds | Step | Idle |
|---|---|---|---|
| After the summaries | 4 | 557, 562 | 33, 33 |
| **Whenever no other task is ready** | 4 | **522**, and 611 while the machine's host took 3% of the cores | 10, 17 |
| The same | 8 | 546 | 11 |
| Before the micro-batches, while their gradients are in the cache | 4 | 531 | 30 |
| The same, and replies only one round before the model needs them | 8 | 523 | 35 |

Urgent updates save up to 9% of the busy time, but leave nothing to fill the gap, and would delay the gradients on a slow
link. Four jobs of one host gained only 1.5% (386 to 380, with idle time from 34 to 5): memory was their limit.

## Details of the implementation in 0.5.0

### A step

`training/step_graph.py` connects these nodes, and `training/priorities.py` orders them. Rounds overlap:
one computes while others are on the link. On each connection the most urgent frame goes first. No row
is ever stale: step t + 1 reads every update of step t.

Work that the adjacent step does not wait for leaves the critical path:

| Work | When it runs | Where |
|---|---|---|
| Moves of rows that step t does not use, or on 8 or more hosts without relocation, their replies | During step t, as *background frames*: a host has at most 4 MiB of them unacknowledged, until step t + 1 begins | `engine/kernels/send_queues.py` |
| Other moves | Beside the replies. The row's other users read its old slot | `training/lookahead/relocation.py` |
| On 8 or more hosts, the block sums and updates of column-split rows that step t + 1 does not read | Beside the replies of step t + 1, striped over up to 8 paths. Step t finishes after them | `training/optimizer/split_rows.py` |

Hosts also move work away from late hosts, in
`training/balancing/load_balancing.py`.
