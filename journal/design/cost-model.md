# Cost model

## Problem

Plans are compared by predicted step time, and refused by predicted memory. The targets are 5% for
bytes, 20% for time and 15% for memory. The current table is [below](#accuracy-of-the-last-fit). The first model was
fitted on cores shared with other work, at load averages from 13 to 139 on 32 vCPUs. Its bytes and
memory were reliable, but it was 40% to 62% too fast wherever the workers were the limit.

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

Runs that ended with a stop then exceeded it by up to 25%. A stop returned all guests in one step,
through message buffers of three times the size of the pool. It now takes about ten steps. A model of
20 million parameters needed 106 bytes for each on a host, not 48, and long bags showed the reader's
buffers, which do not shrink with the host count.

## Time: the first model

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

## Calibration: the first probes

The first CPU probe took the median over an 8 MB table. Under load it reported such slow cores that
link-bound jobs were planned as compute-bound. It now takes the fastest of 400 passes over 256 kB.
That still varies from 64 to 100 ns, so differences under a factor of 1.7 are ignored.

The link probe read 0.13 Gbit/s on a 1 Gbit/s link with medians, and 1.07 with the fastest
repetition. At a load average of 120 it read 2.7 on a 5 Gbit/s link, and on 64 real hosts 56 to 307
MB/s where 135 to 175 were sustained: 0.3 s is too short on noisy machines.

## Measuring the hosts

| Option | Outcome |
|---|---|
| A few real steps of the job on shrunken tables | Rejected on paper: about 3 s at 1 Gbit/s, of the 10 s that a launch may take |
| Refit from the first steps, then plan again | Rejected on paper: a new plan costs a commit and a pause, and `plan` could not use it |
| Time the real kernels and the job's model as one task on every worker | Chosen. It takes 0.25 s; launches on 4 hosts take 3.3 to 5.6 s |

Two machines show why one speed factor is not enough. Relative to an EPYC of family 26, one of family
25 took 3 to 4 times as long for a random row of 128 columns, 2.4 times for the dense model, and 1.3
times for rows of 16 columns and for Python. With these measurements and guessed constants, before
any fit, 20 of 22 runs on the slower machine were within 25%.

The first version ran each kernel in its own loop with reused buffers. Real tasks then took about 1.1
times the prediction on the slower machine and 1.55 on the faster, probably because of the caches. The
probes now take turns and write to 64 MiB of buffers. The faster machine was never quiet enough
afterwards to check whether that closed the gap.

The link probe used the fastest of three single all-to-alls among 8 hosts. It now keeps three in
flight for 0.25 s among up to 64 hosts and takes the mean, which is how a step uses the links. It
also gives the CPU time per byte: 0.4 ns on loopback, 0.5 to 0.9 behind the traffic shaper. That
settles the doubt above, since each link is charged its own cost. It was not compared with the old
probe on separate machines.

## The critical path

`benchmarks/planner/fit_cost_model.py` fits 26 dimensionless constants to 25 runs. Each run gives six
values: the step time, and the CPU time of the model tasks, the other tasks, encoding, indexing and
the agent. Fitting step times alone would let one cost stand in for another, and mislead the choice
between plans.

| Model | Errors on its own 22 runs | What was wrong |
|---|---|---|
| Rounds, then updates; link and CPU combined by one p-norm | -18% to +25% | Link-bound steps too slow and CPU-bound ones too fast |
| A delay for the slowest host in each phase; updates overlap the last gradients | -16% to +17% | |

We had assumed that a link and cores which are both busy slow each other, hence the root of the sum of
squares. They hardly do: the fitted exponent is 8, almost a maximum. A step with 482 ms of link time
and 100 ms of CPU time per core took 487 ms. CPU-bound steps are long for another reason: cores were
65% to 74% busy on 4 hosts and 94% on one, since every phase waits for the slowest host.

Constants do not survive a change of the pipeline. After its socket loops and task dispatch left the
interpreter, the old constants were up to 48% too slow, and the delay for the slowest host fell from
0.24 to 0.09 per root of the logarithm of the host count. The last fit, which also had four runs of
`marketplace` with 16 million rows, is within -14% to +23% on its own runs.

The accuracy table of release 0.2.0 had other cases than the fit. They were not wholly unseen: runs of similar
cases, with the earlier pipeline, shaped the model's terms and gave the fit its starting values. The
memory per dense parameter and the width of dense gradients were adjusted after that table.

Dense gradients of small models pack into 36 bits per value, and those of a model of 20 million
parameters into about 27. With 36 for all, its bytes were predicted 10% too high.

## The task graph

The constants above described a driver and I/O threads that no longer exist. Workers now run any ready
task, so the model is three lower bounds: the link, the CPU time per core, and the chain from the first
replies to the last update. The costs of exchanges, task dispatch and hops are gone. With the old
kernel factors and before any fit, it was within -18% to +3% in 15 runs on 4 hosts.

All runs shared the machine's memory and caches with other work, at load averages of 35 to 50. The
calibration of one kernel varied from 40 to 101 ns between them.

| Change | Why |
|---|---|
| The link probe reuses its frames | It faulted in new pages for every all-to-all and read 0.9 GB/s on loopback, so jobs without a link limit chose relocation. It now reads 1.75 to 2.15 GB/s |
| The probe's messages have at least 128 kB, in at least 8 all-to-alls | On 64 machines it read 26 to 49 MB/s from about 5 all-to-alls |
| Indexing is fitted separately for owners and requesters | One sum had charged owners 0.03 operations per row. They take 0.6, which matters for balance |
| Shared rows and late moves are on the chain | All traffic of relocation had counted as background |
| Workers stall for 0.29 of the first replies and last gradients | Relocated plans were limited by CPU time alone, so rounds seemed useless and the planner took one. `uniform` ran 137 ms with one round and 121 with four. Smoothing the maximum instead changed no choice |

The last fit has 25 constants and 13 runs, each with 9 values, and is within -15% to +16% on them.
So few runs do not determine all constants; the others stay near their earlier values.

## Still wrong

- The calibration takes 0.25 s and sees the load of that moment. One job without a link limit was
  predicted 16% too slow in one start, and 30% too fast in the next.
- Rounds cost CPU time that the model lacks, probably because each reads the tables again. `long_bags`
  took 79 and 87 ms with one round, and 88 and 106 with the four that the planner takes.
- Hosts of one core are slower than predicted: `multihot` on 16 of them by 18% of the prediction.
- The model counts the messages of each all-to-all separately, although [some are merged](message-batching.md).
- The CPU time of commits is not modelled.

## Accuracy of the last fit

The runs used 16 vCPUs of an AMD EPYC (family 26) whose other cores were busy. Each has 4 hosts of 4
workers in network namespaces, 16 million rows and batch 4,096, with about 2 s of timed steps and no
commit during them. Peak memory includes the final commit. In parentheses is the error of the
prediction from the job's own calibration. The constants were fitted to other runs of the same
workloads. A row without a forced setting is the automatic plan.

| Workload | Link, Gbit/s | Plan | kB per sample | Median step, ms | Peak memory per host, GiB |
|---|---|---|---|---|---|
| `marketplace` | 5 | 4 rounds, relocated | 50.5 (+4.0%) | 104 (-2%) | 4.07 (+2%) |
| `marketplace` | none | `relocation=false` | | 85 (-30%) | 3.92 (+3%) |
| `uniform` | 5 | 4 rounds, relocated | 59.4 (+6.8%) | 139 (-11%) | 4.04 (+5%) |
| `multihot` | 1 | 3 rounds | 13.3 (+0.2%) | 116 (+2%) | 4.56 (+11%) |
| `multihot` | 1 | `sharding=table_wise` | 13.4 (-0.1%) | 113 (+7%) | 4.60 (+10%) |
| `multihot` | 5 | `round_count=8` | 14.6 (-0.3%) | 43 (-10%) | 3.52 (+7%) |
| `mixed` | 1 | 4 rounds, relocated | 10.5 (-0.5%) | 92 (-3%) | 3.18 (+5%) |
| `mixed` | 1 | `relocation=false` | 12.2 (-0.6%) | 106 (-4%) | 2.80 (+7%) |
| `mixed` | 5 | `relocation=true` | 10.3 (+0.7%) | 47 (-22%) | 3.21 (+2%) |
| `low_skew` | 1 | 1 round, relocated | 24.6 (+0.6%) | 214 (-2%) | 3.56 (+8%) |
| `low_skew` | 1 | `round_count=8` | 24.5 (+0.9%) | 204 (+3%) | 3.63 (+6%) |
| `low_skew` | 5 | 2 rounds, relocated | 24.7 (+0.0%) | 53 (-5%) | 3.58 (+8%) |
| `low_skew` | 5 | `relocation=false` | 39.0 (+0.6%) | 68 (+3%) | 3.46 (+7%) |
| `long_bags` | 5 | 4 rounds | 19.2 (-4.1%) | 88 (-20%) | 3.99 (+7%) |
| `long_bags` | 5 | 4 rounds, again | 18.7 (-1.2%) | 106 (-23%) | 4.01 (+6%) |
| `long_bags` | 5 | `round_count=1` | 18.6 (-1.2%) | 79 (+11%) | 4.02 (+6%) |
| `long_bags` | 5 | `packing=false` | 22.6 (-0.1%) | 92 (-8%) | 4.06 (+6%) |

Steps that the link limits are predicted within 7%. Those that the cores limit vary by 20% between
runs on this machine, and so does the error. For `long_bags` the planner takes too many rounds: one
round was at least 10% faster.

## Balance in release 0.2.0

Three runs of release 0.2.0 on 16 hosts of one worker at 1 Gbit/s, with batch 8,192, as the busiest host
relative to the mean. `sorted` is `marketplace`
with IDs in order of frequency. In `dominated`, one ID takes half of the lookups of a pooled and of
a deduplicated table. Row operations are the sum of lookups, requests, served rows and updated rows.

| Workload | Bytes sent | Row operations | Worker CPU time |
|---|---|---|---|
| `marketplace` | 1.015 | 1.031 | 1.12 |
| `sorted` | 1.007 | 1.032 | 1.09 |
| `dominated` | 1.006 | 1.052 | 1.11 |

CPU time also varies between equal cores: by up to 12% in the 4-host runs with equal row operations.

## After the step changed

| Change | Why | Effect |
|---|---|---|
| Late moves share the replies' phase; block sums are a phase of their own | No reply waits for a move any more | |
| The bytes of shared rows are leveled over hosts, within 75% | Managers give them to hosts that are not late | For 512 million rows on 64 hosts with a batch of 131,072, relocation was predicted to save 18% of the bytes but 1% of the link time, and was not chosen. It now is: 1.45 s per step instead of 1.70, predicted |
| Relocation needs a CPU time under 95% of the step without it | On 2 hosts of 4 workers without a link limit it took 89 and 94 ms, against 85 to 88 in four runs without | It is not chosen there. A limit of 85% cost `narrow` 8% at 1 Gbit/s |
| A message costs at most 32 kB of link time, or 0.1 ms | One probe in about 20 on 16 hosts read a stall as the cost of messages, and chose `grid`: 559 ms per step against 208. Clusters of 64 and 256 hosts had 8 to 33 kB | Five starts on 8 machines read 0.25 to 0.30 ms, all at that limit |
| A slow host's sockets and agent are at most 3 times slower | With tasks 100 times slower, these fixed costs hid the gain of taking its samples away | |

Block sums as a further term of the placement changed nothing, and were not kept: on 64 hosts the busiest
host has one column shard either way, with 1.8 times the mean. Only finer cuts would spread them.

## The choices of all workloads

`python -m benchmarks.planner.accuracy DIRECTORY --suite choices`, with 4 hosts of 2 workers on an 8-core
virtual machine (EPYC, family 26) and 4 million rows. Median step in ms, one run each. R is relocation.

| Workload | Gbit/s | Automatic | 1 round | 2 | 4 | 8 | Relocation reversed | `table_wise` at 1; unpacked at 5 |
|---|---|---|---|---|---|---|---|---|
| `marketplace` | 1 | 385 (3 rounds, R) | 392 | 375 | 382 | 391 | 490 | 381 |
| `uniform` | 1 | 533 (2, R) | 513 | | 518 | 513 | 711 | 518 |
| `mixed` | 1 | 82.3 (4, R) | 84.7 | 82.2 | | 82.7 | 92.8 | 83.3 |
| `low_skew` | 1 | 204 (2, R) | 210 | | 206 | 208 | 320 | 208 |
| `narrow` | 1 | **47.6** (4) | 45.7 | 46.2 | | 46.1 | **43.5** | 44.3 |
| `tapered` | 1 | 56.6 (4, R) | 63.7 | 59.8 | | 56.9 | 63.3 | 56.3 |
| `multihot` | 1 | 114 (4) | 138 | 124 | | 110 | | 116 |
| `long_bags` | 1 | 157 (4, R) | 177 | 176 | | 150 | | 176 |
| `marketplace` | 5 | 132 (4, R) | 145 | 138 | | 145 | 149 | 151 |
| `uniform` | 5 | 183 (6, R) | 198 | 179 | 182 | 184 | 178 | 185 |
| `mixed` | 5 | 55.1 (3) | 55.4 | 55.3 | 54.6 | 52.2 | 55.3 | 54.2 |
| `low_skew` | 5 | 71.0 (3, R) | 90.2 | 80.1 | 70.4 | 70.1 | 82.5 | 76.0 |
| `narrow` | 5 | 31.0 (3) | 33.0 | 36.3 | 34.4 | 33.5 | 38.6 | 38.1 |
| `tapered` | 5 | 52.1 (2) | 67.1 | | 47.5 | 53.3 | 54.8 | 52.7 |
| `multihot` | 5 | 58.2 (4) | 58.8 | 56.5 | | 56.2 | | 65.9 |
| `long_bags` | 5 | 109 (3) | 119 | 116 | 112 | 145 | | 104 |

**The best of five noisy runs is biased.** The same model tasks took from 19 to 27 ms on `tapered`. So three
winners at 5 Gbit/s were run three more times, alternately with the automatic plan, and none won again. The
manual has these medians for them. The other winners, all within 5%, were not repeated three times.

| Workload | Automatic | Winner |
|---|---|---|
| `uniform` | 165, 177, 180 | 193, 178, 178 |
| `mixed` | 54.4, 53.4, 57.3 | 57.2, 59.5, 61.7 |
| `tapered` | 46.4, 46.0, 51.3 | 50.3, 48.2, 42.8 |

**The one real miss was `narrow` at 1 Gbit/s.** With the calibrations of its six starts, relocation was
predicted at 0.99 to 1.05 of the step without it, and the limit was 1.02. So it was chosen in two. The model
charges narrow rows up to 25% too much for encoding and wide ones too little, which no refit of its common
factors can correct. The limits for relocation now grow with the link's utilization, whose prediction is
exact. Three runs without relocation took 46.6 to 46.9 ms, alternately with the first row below. Their
mean steps were 46.5 to 47.1, so the gain of 5% in the median is about 2% in the mean.

| Five identical starts | Plans | Median steps, ms | Range | Mean steps, ms | Range |
|---|---|---|---|---|---|
| `narrow`, 1 Gbit/s | All 4 rounds, R | 42.5 to 45.2 | 6.4% | 43.9 to 47.4 | 8% |
| `marketplace`, 1 Gbit/s | All 3 rounds, R | 374 to 384 | 2.6% | 378 to 383 | 1.4% |
| `marketplace`, 5 Gbit/s | All R; 6 rounds, once 4 | 129 to 139 | 8% | 132 to 139 | 5.4% |

The starts with equal settings span these ranges by themselves (129 to 139 ms with 6 rounds), so the
machine varies, not the choice. The code of the table's first pass lacked the new limits. By the recorded
calibrations, they change only `narrow` at 1 Gbit/s and close cases of `marketplace` at 5.

### `narrow` against 0.3.0

It had measured 3% to 4% slower at 2.5 Gbit/s. Six alternating runs of each release now had median steps of
35.4 ms for 0.3.0 (33.7 to 38.2) and 34.2 (31.5 to 36.8). The traces show two opposite changes, in ms of
CPU time per host and step, out of 55:

| Change | ms |
|---|---|
| Balancing in every step: `balance_loads`, passed samples, longer summaries | +1.4, or 2.6%. That is about the earlier loss |
| `update_rows`, whose prefetch for narrow rows came after that measurement | -2.0 |

The balancer now returns early when no micro-batch moves: 8 instead of 32 microseconds in a warm loop. Its
effect on a step was not measured. Both releases chose 3 or 4 rounds, with or without packing. These are
ties: packed runs took 31.5 to 38.2 ms, and the others 33.4 to 36.2.

## After the updates moved before the summaries

Only the last round's updates are now on the chain. The constants were **not** fitted again, and the suite `full_hosts` has not
been run. Twelve single runs on 4 cores of a busy EPYC of family 26, with 2 million rows and batch 1,024, had these errors:

| Limit | Runs | Error of the step time |
|---|---|---|
| The link | 3 | +1% to +4% |
| The cores, 2 hosts of 2 workers | 4 | +2% to +13% |
| The same with forced relocation | 1 | -24% |
| The cores, 4 hosts of 1 worker | 1 | -39%, while other work took 40% of its cores |
| One host | 3 | -16% to +35% |

One host gains nothing measurable from more rounds (81 to 92 microseconds per sample with one, and 75 to 89 with four), and the
planner keeps one.

## A refit on fully loaded hosts, which was not merged

The suite `full_hosts` ran once on an idle EPYC of family 25: 22 cases with 4 million rows, three of them with a commit every
5 s. The first run's kernel times were about half those of later starts, and its step was predicted 28% too fast. The table omits it.
Five other cases, with three runs each and the kernel times of a separate `plan --calibrate`, served as a test.

| Model | Steps within 15%, of 21 | Range | Errors of the rate in the five test cases |
|---|---|---|---|
| The earlier constants | 13 | -18% to +49% | +3%, -8%, -11%, +7%, -43% |
| The same, without the cost of requests on a single host (merged) | 13 | -18% to +42% | +3%, -8%, -11%, +7%, -35% |
| A refit with a term for the CPU time of commits; the first run included | 16 or 17 | -19% to +37% | Not computed |
| Also a factor for factored gradients, and no cost for local requests | 18 | -12% to +34% | -4%, +3%, -8%, +15%, -26% |

The last row is the branch `experiment-cost-model-refit`. **It fits its own runs better, but the test cases hardly, and it changes
plans.** Of 17 clusters, one gained relocation, `narrow` lost packing, and four changed their rounds, once from 6 to 2. None of these plans
was measured. Four tests failed: among others, lost pooled tables were no longer cut evenly, and 64 hosts had an imbalance of 1.163 against a
limit of 1.15. Merging it needs the suite `choices` on an idle machine.

What the runs show about the merged model:

- Its parts err in opposite directions. Updates are predicted about 30% too short, probably because the calibration copies no pre-images.
  Indexing is about 40% too long, and the model of `deepfm` up to 67%, probably because the calibration does not factor its gradients.
- A commit takes about 0.048 interpreter operations, or 5 ns, of the agents per changed byte. With an interval of 5 s, the mean steps of
  `marketplace` and `multihot` grew by 19% and 28%. Without that term, the three such runs are within 9%.
- With 32 workers, the calibration's wide rows took 1.5 times as long as with 16. `uniform` without packing and with one round is
  predicted 42% too slow, and one host of 16 workers 38%, which no refit removed.
- Without `--calibrate`, the rates of the four test cases with 16 workers were 15% to 68% too high. The default kernel times are those of
  family 26, and were kept, since small jobs plan with them.

**A wrong guess: factored gradients free the memory of the vector buffer.** The planner budgets 1.9 times the model's input
for it, and `deepfm` now stores few of those vectors. But the peaks of its four runs with 4 hosts of 8 workers and no commit or
forced setting were at most 3% below the prediction, so the budget stays. Jobs with short steps exceeded the prediction by up to
270 MiB per host. These runs wrote a trace, whose share was not measured.

## Details of the implementation in 0.5.0

### Calibration

| Measurement | Method | Duration |
|---|---|---|
| Host | Memory limit, free disk space, usable cores | |
| Kernels | All workers of all hosts at once read, encode, decode and update random rows of 128 and 32 columns, with the job's optimizer | 0.25 s, with the next two |
| Dense model | The job's own model, on a micro-batch with the sampled number of vectors. If the model raises an exception on it, its time is estimated | |
| Interpreter | A Python loop. The costs of indexing and decoding scale with it | |
| Links | Up to 64 hosts time empty all-to-alls, and then a series of large ones, four at a time. That gives latency, message cost (at most that of 32 kB, or 0.1 ms), bandwidth and the CPU time per byte | 0.25 s, or 8 all-to-alls |

The planner uses the median over hosts. A host that is clearly slower (2.1 times with one worker, 1.4
times with eight) gets fewer shards, and one that joins later is assumed to be typical. Of more than 128
hosts, only 16 are measured. A job with fewer than 10 million lookups skips the kernels and shortens the link measurement. The event
`plan_chosen` has the results.

### Cost model

| Item | Counted as |
|---|---|
| Link | For each dependent phase (replies, gradients, block sums, dense parameters), its latency, its messages, and the bytes of the host that needs longest for them. Relocation levels the hosts' bytes. With more than 64 peers, a message costs more than was measured |
| Workers | Encoding, sockets, pooling, the dense model, updates and indexing. A micro-batch runs on one worker. More rounds leave fewer micro-batches that share a pass over the weights |
| Agent | Input, and marking rows for commits. It takes cores from the workers unless the host has spare ones |
| Step | About the largest of the link's time, the CPU time per core, and the chain from the first replies through the model and the last gradients to the updates. Rounds shorten that chain, and a compiled model sends dense gradients while it computes them |
| Commits | Rows changed per interval, with their redundancy |
| Memory (hard limit) | Shards with optimizer state and 24 bytes per row; `commit.buffer_fraction` of that, plus 128 MiB, for snapshots; replicas and relocated rows; step buffers; 143 to 191 bytes per dense parameter, of which 37 to 85, depending on the micro-batch count, are for expansions, and 16 in each worker; about 0.8 GiB for processes, and 24 MiB for each further evaluated label. An agent leaves an eighth of the physical memory, at most 2 GiB, to the system |
| Disk (hard limit) | Up to three times the rows that the job changes, with their redundancy; nothing with `commit.url`. Shards move off a host whose disk is too small for its share |

Dimensionless constants relate the measured times to those of a running step. They are fitted by
`benchmarks/planner/fit_cost_model.py`.

### Accuracy

The suite runs each generated workload with the automatic plan, and with 1, 2, 4 or 8 rounds and the
opposite choice of relocation, and of packing (5 Gbit/s) or with `table_wise` (1 Gbit/s). These figures are
from 4 hosts of 2 workers in network namespaces on an 8-core virtual machine (AMD EPYC, family 26), with
4 million rows, batch 4,096 and at least 3 s of timed steps without a commit.

Median step of the automatic plan, relative to the best forced one:

| Workload | 1 Gbit/s | 5 Gbit/s | Workload | 1 Gbit/s | 5 Gbit/s |
|---|---|---|---|---|---|
| `marketplace` | 1.03 | 0.96 | `narrow` | 1.02 | 0.94 |
| `uniform` | 1.04 | 0.99 | `tapered` | 1.01 | 0.96 |
| `mixed` | 1.00 | 0.91 | `multihot` | 1.04 | 1.04 |
| `low_skew` | 0.99 | 1.01 | `long_bags` | 1.05 | 1.05 |

Most are single runs. Equal plans differ by about 3% between runs where the link is the limit, and by 10% or more where the cores
are, as at 5 Gbit/s. The journal has the times.

On 64 separate machines of one core, whose network runs on that core, the first prediction was from
44% too fast to 99% too slow. The planner still chose the faster route for both jobs that were compared:

| `marketplace` | `host`, ms | `grid`, ms | Automatic |
|---|---|---|---|
| Rows of 128 floats, batch 4,096 | 365 | 446 | `host` |
| Rows of 16 floats, batch 2,048 | 146 | 79 | `grid` |

### Example: two million samples per second on 64 hosts

The table assumes about 310 µs of a core per sample at 8 workers per host. Two million samples per second allow 256.
**Memory bandwidth per worker decides how many workers they need.** These are median steps of `uniform` over the
loopback interface, without packing, relocation or commits. A network card may cost more or less.

| AMD EPYC virtual machine of 32 cores | Hosts × workers | Local work per sample | Exchange per kB | Extrapolated to 127 kB | Workers for 2 million |
|---|---|---|---|---|---|
| Family 26, with other jobs on the other cores | 2 × 2 | 90 µs | 0.74 µs | 185 µs | 6 per host |
| Family 25, all cores in use | 4 × 8 | 380 µs | 1.7 µs | 600 µs | 19 per host |

Local work is the step of one host with the same number of workers. With all cores of family 26 in use, it took 143 µs in
release 0.4.1. Today's exchange has not been measured there. **Plan for 16 workers per host, and check with `--calibrate`.**

### Errors of the prediction

Errors of the prediction from the job's own calibration, in those 98 runs. The constants were fitted to
other runs.

| Prediction | Median | Range |
|---|---|---|
| Bytes per sample | +1% to +2% | -6% to +7% |
| Peak memory per host | -3% | -15% to +4%. The lowest is 0.2 GiB too little |
| Median step at 1 Gbit/s | +1% | -17% to +27% |
| Median step at 5 Gbit/s | +2% | -19% to +23% |
