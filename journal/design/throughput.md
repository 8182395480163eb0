# Throughput by release

[task-graph.md](task-graph.md) has the design of 0.3.0's engine. This file has the side-by-side runs behind
`docs/performance.md`. Rates are committed samples per second.

## The cost of the fixes of 0.4.1

`python -m benchmarks.throughput.compare marketplace --systems shardembed --repeats 1 --no-reference --seed 2701`
(4 hosts of 4 workers, 5 Gbit/s) ran in two checkouts alternately, on an idle 32-core virtual machine. Nothing was tuned.

| Revision | Each run | Median | Step p50 of each run, ms |
|---|---|---|---|
| 0.4.0 (`77a41d4`) | 31,680; 36,935; 35,806 | 35,806 | 114; 106; 110 |
| `8033f9b`, before pre-images became the default | 32,552; 33,728; 33,995 | 33,728 | 119; 116; 115 |

The median is 6% lower, which is within the range of 0.4.0. The median step is longer in each pair, by 4% to 10%.
All six runs have the digest `4a02ccbae133d06e`. A run of 100 steps also has equal digests, and both exports pass `verify`.

A second series, with pre-images as the default, ran while the hypervisor took CPU time:

| Revision | Each run | Median | Step p50 of each run, ms | Stolen CPU time, % |
|---|---|---|---|---|
| 0.4.0 (`77a41d4`) | 27,212; 28,387; 34,209 | 28,387 | 135; 133; 115 | 4.2; 4.4; 0.0 |
| `957f2a7` | 28,419; 30,266; 28,977 | 28,977 | 134; 130; 125 | 2.3; 1.2; 0.0 |

The stolen time favours `957f2a7`, so the medians understate the cost. In the only pair without it, the rate is 15% lower
and the median step 9% longer; that run also has four commits instead of three. All digests are equal, and both exports pass `verify`.

A third series, after the last change of the training step, had under 0.05% of stolen time:

| Revision | Each run | Median | Step p50 of each run, ms | Commits |
|---|---|---|---|---|
| 0.4.0 (`77a41d4`) | 35,094; 33,061; 32,653 | 33,061 | 109; 116; 117 | 3; 3; 3 |
| `0353a47` | 28,324; 34,936; 32,130 | 32,130 | 129; 109; 120 | 4; 3; 4 |

The median is 3% lower, and the ranges overlap. The digests are equal again, and both exports pass `verify`.

## 0.4.0 against TorchRec and 0.2.0

Seed 140871, on 32-core virtual machines. Two cases ran at once, each on 16 cores, and they shared one disk.
Within a case the order was 0.4.0, 0.2.0 (`e35607b`), TorchRec. Both releases ran the same steps, and the last
32 bits of every digest were those of 0.3.0's reference, except on `attention`. Its reference ran on another
processor family, and both releases agreed with each other. [Below](#040-beside-another-job) are the rates.

Running two cases at once was a mistake: these figures are lower bounds, and cannot show that a target is met
or missed on an idle machine. `mlp`, `mixed`, `narrow` and `tapered` are from the first series below. The others are of
revision `e9e464c`, also on family 25, and their third round was cut short. The three `one_worker` rounds ran at once.

| Case | 0.2.0, each run | Over TorchRec (target) | Over 0.2.0 (target) | Idle | p99 over p50 | Launch, s |
|---|---|---|---|---|---|---|
| `marketplace` | 23,793; 20,668; 21,329 | 2.46 (3) | 1.21 (1.4) | 11%, 13% | 1.8, 2.3 | 11.8, 6.8 |
| `multihot` | 50,593; 41,006 | 1.46 (2.5) | 0.98 (1.7) | 22%, 27% | 6.1, 5.0 | 7.7, 7.4 |
| `mixed` | 52,847; 49,774 | 2.17 (2) | 1.62 | 13%, 15% | 1.9, 2.1 | 5.6, 6.5 |
| `narrow` | 68,189; 73,210 | 3.43 (2) | 1.87 | 19%, 18% | 2.5, 2.3 | 8.0, 5.7 |
| `tapered` | 51,250; 47,208 | 2.30 (2) | 1.69 | 19%, 15% | 2.2, 2.0 | 6.7, 6.5 |
| `mlp` | 2,732; 3,083 | 2.41 (2.5) | 1.92 (1.6) | 19%, 16% | 3.1, 1.7 | 39, 8.3 |
| `dcn_v2` | 2,311; 2,718; 2,746 | 0.86 (1.5) | 1.22 (1.3) | 18% to 20% | 2.0 to 2.3 | 14.7, 7.8, 7.8 |
| `attention` | 7,714; 9,633 | 0.97 (1.5) | 1.14 (1.3) | 12%, 27% | 2.0, 2.1 | 6.8, 6.3 |
| `one_worker` | 3,193; 3,200; 3,214 | 1.28 (1.8) | 1.25 (1.4) | 3% to 4% | 2.7 to 5.2 | 16 to 27 |
| `one_host` | 36,027; 38,585; 37,658 | | 1.27 (1.5) | 21% to 27% | 2.4 | 10 to 14 |

The gap to the probe, in microseconds of a core per sample, from the two complete rounds. The probe ran on
another machine, at 33,000 to 37,000 and 91,000 to 121,000 samples/s, and has no case for the other rows.

| Case | Probe | Median step | Slower steps, mostly beside commits | Last commit | Total | Target |
|---|---|---|---|---|---|---|
| `marketplace` | 460 | 550 | 30 | 44 | 624 | 508 |
| `multihot` | 150 | 231 | 58 | 53 | 342 | 208 |
| `mlp` | | 2,277 | 255 | 412 | 2,944 | 2,760 |
| `dcn_v2` | | 4,451 | 426 | 152 | 5,029 | 2,777 |
| `attention` | | 1,192 | 225 | 235 | 1,652 | 1,052 |
| `one_worker` | | 172 | 36 | 32 | 240 | 177 |
| `one_host` | | 277 | 41 | 28 | 347 | 256 |

`dcn_v2`, `one_worker` and `one_host` have three rounds. The next section divides the median step.

- `marketplace` is 18% below 0.3.0's rate on an idle machine of this family, and 13% below the better run of the
  first series. The neighbor and a regression cannot be told apart here. Alone on 4 hosts of 2 workers, revision
  `ac327eb` trained at 21,003, 24,085 and 23,717 samples/s, alternately with 0.3.0 at 23,635, 23,656 and 24,415.
- By median step, `multihot` is 2.2 times TorchRec and `one_worker` 1.8 times.
- `dcn_v2` has TorchRec's step time. This machine probably lacks AVX-512, and then both use MKL's products.
  Merging micro-batches cannot gain there, and its cost there was not measured.

### The first series

Revision `4358061`, on an EPYC of family 25. It was planned for three rounds and finished two, and the
hypervisor withheld 10% to 19% of the cores' time in the first runs of `marketplace`, `mlp` and `narrow`.
`marketplace` trained at 22,411 and 29,635 samples/s, 0.2.0 at 22,228 and 22,743, and TorchRec at 9,811 and 10,612.

**Two jobs that commit every 15 s saturate the disk.** These runs measure that, and settle nothing. An earlier
run had been killed at a timeout, and its files may also have filled the disk: `low_skew` failed on invalid JSON.

| Case | 0.4.0 | Before its last commit | Median step, ms | 0.2.0 | TorchRec |
|---|---|---|---|---|---|
| `multihot`, alone | 60,840 | 67,379 | 46 | | |
| `multihot` | 35,090 | 48,170 | 68 | 32,095 | 29,485, with split bags |
| `marketplace_unlimited` | 16,032 | 24,190 | 125 | 16,651 | 11,599 |
| `uniform` | 7,059 | 12,642 | 221 | 10,441 | 10,224 |

## Where the time goes in 0.4.0

Microseconds of a core per sample, from traces of steps between commits. The jobs had 2 hosts of 4 workers on
loopback, 8 million rows and a batch of 2,048, on an idle 8-core EPYC of family 26. One run each, before update
tasks kept a copy of their row, which adds 1 to 6 us. The probe's rows are from
[task-graph.md](task-graph.md): 4 hosts of 4 workers, over a bridge.

| | Replies and gradients | Model | Updates | Indexing | Sockets | Other tasks | Agent and idle | Step |
|---|---|---|---|---|---|---|---|---|
| `multihot` | 7 | 26 | 21 | 12 | 9 | 4 | 14 | 93 |
| `long_bags` | 23 | 41 | 68 | 29 | 11 | 7 | 24 | 203 |
| `attention` | 7 | 558 | 22 | 12 | 9 | 8 | 93 | 709 |
| `dcn_v2`, merged | 7 | 1,060 | 47 | 20 | 60 | 100 | 226 | 1,520 |
| `one_worker` | 0 | 45 | 28 | 21 | 0 | 11 | 15 | 120 |
| `marketplace`, 4 hosts of 2, with the copy | 25 | 55 | 30 | 28 | 43 | 16 | 23 | 220 |
| The same at 5 Gbit/s, with relocation | 20 | 58 | 29 | 31 | 58 | 61 | 27 | 284 |
| The probe, `marketplace` without a limit | 25 | 56 | 21 | 30 with decoding | 84 | | 29 | 245 |

- **`marketplace`.** Encoding and the model equal the probe's. The engine spends 9 us more on updates, which
  check ranges and keep a copy, 16 on tasks that the probe lacks, and about 8 on decoding beyond the probe's
  allowance for indexing. Relocation adds 45 us of tasks and saves 40 to 60 in the sockets, so at 5 Gbit/s the
  cores are the limit and the link cannot be 90% busy.
- **Idle cores.** Workers wait twice in a step: for the other hosts' summaries, and for the first replies.
  Indexing could fill those gaps, but it is two tasks of a fifth of a step each. They begin in the first gap
  and then hold their workers. Splitting them, or running them in a process of the lowest priority, could gain up
  to 10% (a prediction). Neither was built.
- **`attention`.** The module takes 79% of the step. A micro-batch lasts 35 ms, and the barrier waits for the last.
- **`long_bags`.** Pooling and updates take 54% of the step. [row-kernels.md](row-kernels.md) has what was tried.
- **p99.** Steps beside a commit take about twice the median, since commits [are not paced](commit-pacing.md).
  In three alternating runs of `marketplace` on 4 hosts of 2, p99 was 182, 163 and 166 ms, and 149, 137 and 132 in 0.3.0.
- **Relocation is a close choice** on those hosts. One start in eleven did without it, and took 83 ms per step
  instead of 72 to 76. Its calibration was not recorded. Forced runs without it took 75 and 87 ms.

### The first step

It takes 0.5 to 1.4 s, and 2.3 s for `dcn_v2`. The first three steps' `index_requests` take 200 to 490 ms of
CPU time each instead of 12 to 26, and all three overlap the first step.
A third to a half of the CPU time is then the kernel's, which suggests the first access to the workers' heap.
For `dcn_v2`, the micro-batches of step 0 take 10.5 s instead of 1.7: each worker compares its product layouts and
allocates its tensors. None of this recurs, so it was left.

### The last commit

| Cause | Evidence |
|---|---|
| The shared disk | With 4 hosts, a commit of 0.39 GB per host wrote 3.7 GB, at 2.0 to 2.4 GB/s with the disk 73% to 85% busy. The standard case writes 10 GB, and our virtual disks sustain 0.9 to 2.4 GB/s: 4 to 11 s |
| A periodic commit that still runs | The last commit waits for it. None begins in the last tenth of an interval, which at 25 s is shorter than a commit |
| With 2 hosts, one stream | The sweep ran for 35% of a 3.2 s commit and waited for the sender for 47%. The sender waits for each block's remote write before it sends the next. With more hosts, the stripes overlap each other |

A tmpfs was slower than the disk: commits took 4 to 5 s instead of 2 to 2.5, with up to 7 of 8 cores in the kernel.

### One worker

Python takes about 11 of 120 us per sample, and no function more than 2. The agent's threads take 15, of which 7
decode. Two changes were measured together, in four simultaneous pairs on different cores:

| Change | Before, us per sample | After |
|---|---|---|
| Poll the embedded store and the agents every 250 ms instead of 20 | 2.2 to 3.2 | 0.4 to 0.5 |
| A worker keeps its own results instead of unpickling them | 1.2 to 1.4 in `describe_samples` | 0.6 to 0.8 |

The median steps were 39.0, 30.2, 33.3 and 39.9 ms before, and 36.0, 28.9, 35.3 and 36.0 after. Neither was kept.
The first delays every launch and recovery of a local cluster, for 2% on one core. The second lets a task see
an object that other workers see as a copy, for 0.5%.

## 0.4.0 against 0.3.0, without faults

0.4.0 is not measurably slower than 0.3.0 (`3c57426`). Both comparisons alternated the releases on an otherwise
idle 32-core EPYC virtual machine, 0.3.0 first, without warm-up runs. No reference ran. On `marketplace` (4 hosts
of 4 workers, 5 Gbit/s), the digests of both releases were equal.

### Runs of 32 s

Revision `2e98d78`. The first `marketplace` run of each release was cold.

| Case | Release | Rate, each run | Median rate | Median step of each run, ms |
|---|---|---|---|---|
| `marketplace` | 0.3.0 | 18,989; 29,225; 28,387 | 28,387 | 129; 118; 122 |
| `marketplace` | 0.4.0 | 20,018; 27,373; 21,258 | 21,258 | 133; 124; 118 |
| `multihot` | 0.3.0 | 53,961; 71,662; 65,375 | 65,375 | 55.1; 43.3; 45.0 |
| `multihot` | 0.4.0 | 74,829; 61,446; 73,874 | 73,874 | 46.3; 46.8; 47.7 |

0.4.0's median on `marketplace` was 25% lower, although its slow third run had its shortest steps. The guesses
were a plan change, a slow last commit and first-touch page faults. The events of these runs were not kept.

### Runs of 75 s, with timelines

Revision `7a2fd34`, 605 steps. `run_product` was patched to keep the hosts' events.

```sh
python -m benchmarks.throughput.compare marketplace --systems shardembed --no-reference --no-export \
  --seed 72 --repeats 1 --seconds 75 --commit-seconds 25
```

"Steps" is the time from `training_started` to the last step, estimated from `progress` events that are 2 s
apart. "Last commit" is the rest of the run, in which no step runs. Periodic commits overlap the steps.

| Release | Run | Rate | Step p50, p99, ms | Steps, s | Periodic commits, s | Last commit, s | Peak GiB |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 1 | 24,112 | 134, 257 | 88.5 | 7.9; 7.5; 8.6 | 14.5 | 16.1 |
| 0.3.0 | 2 | 28,938 | 127, 225 | 82.7 | 7.7; 21.1; 7.5 | 3.1 | 16.2 |
| 0.3.0 | 3 | 27,675 | 134, 234 | 85.6 | 7.8; 20.9; 10.4 | 4.1 | 16.2 |
| 0.3.0 | 4 | 30,326 | 119, 226 | 77.9 | 8.7; 14.4 | 4.0 | 15.7 |
| 0.4.0 | 1 | 29,033 | 113, 231 | 74.0 | 8.5; 18.6 | 11.6 | 16.3 |
| 0.4.0 | 2 | 30,446 | 124, 220 | 77.7 | 7.3; 20.5 | 4.0 | 16.4 |
| 0.4.0 | 3 | 29,166 | 118, 231 | 77.3 | 7.7; 11.5 | 8.0 | 16.5 |
| 0.4.0 | 4 | 24,540 | 137, 249 | 86.6 | 8.7; 7.4; 7.3 | 14.7 | 16.0 |

- The median rates are 28,307 for 0.3.0 and 29,100 for 0.4.0. The ratio of 1.03 is no gain: each release's runs
  span about 20%, so a difference of a few percent in either direction is undetectable.
- The time outside ordinary steps is the last commit, which takes 3 to 15 s in 0.3.0 and 4 to 15 s in 0.4.0.
  That spread would explain the slow run of 32 s, which is an inference from these runs.
- No run had a plan change, a pause, a stop request or a straggler. The first step ended within 1.3 s, which
  rules out first-touch page faults at the start.
- The last commit took 8 s or more in three runs of 0.4.0 and one of 0.3.0. The other four runs had a slow second
  commit instead. The sum of the two commits has a median of 23 s in both releases.
- The four hosts write 20 to 25 GB per run to one disk, which [is the limit](#the-last-commit).
- The slowest run of each release also had slower compute between commits, about 100 ms per step against mostly
  70 to 95 ms in the others.

## 0.3.0, main cases

Revision `6c936dd`, seed 507562668, on 16 cores of an idle EPYC of family 25. The order was 0.3.0, 0.2.0,
TorchRec, three times. [Below](#030-on-an-idle-machine) is each run of 0.3.0 and TorchRec.

| Case | 0.3.0, median | 0.2.0, each run | Over TorchRec (target) | Over 0.2.0 (target) |
|---|---|---|---|---|
| `marketplace` | 31,567 | 21,568; 22,859; 23,494 | 3.04 (3) | 1.38 (1.4) |
| `marketplace_unlimited` | 38,520 | 26,698; 21,779; 28,745 | 2.57 (2.5) | 1.44 (1.7) |
| `multihot` | 73,867 | 52,036; 45,961; 53,308 | 3.24 (2.5) | 1.42 (1.7) |

- Every target against 0.2.0 is missed. The expectation from an EPYC of family 26 was a step of 95 ms, bound
  by the link. Here the step takes 121 ms, the link is 68% busy (target 90%) and the cores are the limit.
- Relocation cuts the bytes from 74 to 54 kB per sample, and raises memory just above TorchRec's.
- The two releases ran different step counts for runs of similar length: 1,450 and 800 on `marketplace`.
  0.2.0's runs were shorter (140 to 152 s) with as many commits, which favors 0.3.0.
- The only `multihot` run of 0.3.0 with a periodic commit is 3.10 times TorchRec and 1.36 times 0.2.0.
- TorchRec's `multihot` rate is a third below the 35,250 of the last table, while 0.2.0's is the same. That
  figure is from another machine and a separately tuned program. Against it, the ratio would be 2.1. The cause
  is not known.
- The slowest run of each case has 8 to 15 points more idle time with its last commit than without, in both
  releases to a similar degree. A slow last commit is the likely cause; it was not investigated.

## 0.3.0, other cases

Revision `688e579`, one run of about 30 s per system, on 16 cores of a machine whose load average reached
100 from test suites. No reference ran. The figures show where the gaps are, and settle no target.

| Case | Steps | 0.3.0 | 0.2.0 | TorchRec | Over TorchRec | Over 0.2.0 | Targets | p99 over p50 | Launch, s (0.2.0) |
|---|---|---|---|---|---|---|---|---|---|
| `one_host` | 513 | 69,573 | 39,887 | 19,275 | 3.61 | 1.74 | none, 1.5 | 1.45 | 10 (9) |
| `uniform` | 206 | 22,053 | 16,635 | 9,295 | 2.37 | 1.33 | 2.5, 1.3 | 2.31 | 16 (11) |
| `mixed` | 660 | 90,577 | 44,798 | 32,522 | 2.79 | 2.02 | 2, none | 1.54 | 9 (6) |
| `long_bags` | 330 | 29,032 | 24,308 | 28,183 | 1.03 | 1.19 | 2, none | 4.69 | 9 (10) |
| `low_skew` | 513 | 61,584 | 36,600 | 17,243 | 3.57 | 1.68 | 2, none | 1.36 | 9 (9) |
| `narrow` | 1026 | 161,743 | 75,599 | 45,535 | 3.55 | 2.14 | 2, none | 1.73 | 7 (6) |
| `mlp` | 59 | 6,936 | 4,378 | 2,365 | 2.93 | 1.58 | 2.5, 1.6 | 2.10 | 23 (14) |
| `dcn_v2` | 74 | 5,243 | 2,614 | 3,720 | 1.41 | 2.01 | 1.5, 1.3 | 1.67 | 16 (13) |
| `one_worker` | 938 | 6,322 | 4,444 | 5,819 | 1.09 | 1.42 | 1.8, 1.4 | 3.15 | 46 (44) |

The series timed out before `tapered` and `attention` finished. The largest gaps are `long_bags`, whose
ratio by median step is 1.4, and `one_worker`. Launch is slower than 0.2.0's in most cases.

## 0.3.0 on an idle machine

Three runs of each system on an otherwise idle machine (EPYC family 25), in committed samples per second:

| Case | shardembed, each run | TorchRec, each run | Ratio of medians |
|---|---|---|---|
| `marketplace` | 31,567; 29,750; 32,880 | 10,550; 10,397; 10,130 | **3.04** |
| `marketplace_unlimited` | 38,520; 40,060; 31,614 | 14,999; 13,676; 16,645 | **2.57** |
| `multihot` | 70,541; 73,867; 79,339 | 22,247; 23,410; 22,786 | **3.24** |

The `marketplace` runs last 181 to 200 s, have 3 commits and end with the reference's digest. The others
last 63 to 112 s and were not compared with the reference. The fastest `marketplace_unlimited` run and the
two fastest `multihot` runs have only their final commit. On `multihot`, TorchRec leaves 57% of the cores'
time idle. With `--split-bag-length 50` it is faster ([below](#040-beside-another-job)), and the ratio would be 2.4.
All runs repeat their input for several epochs.

Medians of the same runs, with TorchRec's value in parentheses:

| | `marketplace` | `marketplace_unlimited` | `multihot` |
|---|---|---|---|
| Step p50, ms | 121 (394) | 102 (277) | 49 (179) |
| Step p99 over p50 | 1.51 | 1.56 | 1.30 |
| Interface kB per sample, with commits | 54 (144) | 71 | 16 (23) |
| Link utilization | 68% (60%) | | 47% (21%) |
| Idle time of the cores, before the last commit | 10% (30%) | 11% (14%) | 12% (57%) |
| Peak memory, GiB | 15.8 (15.6) | 14.4 (15.7) | 12.7 (13.8) |
| Launch to first step, s | 6.0 (24) | 5.2 (22) | 5.3 (9.0) |

## 0.4.0 beside another job

These runs are of release 0.4.0 before its last changes, on an EPYC of family 25. Another benchmark used the machine's other 16 cores
and the same disk, which slows commits and so favors TorchRec. The hypervisor withheld up to 10% of the
cores' time, and 15% in the first `mlp` run. Each run has at least 3 commits. They are 60 s apart on
`marketplace`, whose runs last about 205 s. The other runs last 40 to 100 s, with a commit every 15 s.

| Case | shardembed, each run | TorchRec, each run | Ratio of medians | Step p50, ms | Peak GiB |
|---|---|---|---|---|---|
| `marketplace` | 25,814; 25,487; 25,774 | 10,760; 10,226 | 2.5 | 141 (391) | 16.1 (15.8) |
| `multihot` | 48,859; 44,850; 40,148 | 30,497; 31,089 | 1.5 | 59 (132) | 13.9 (14.0) |
| `mixed` | 89,100; 77,418 | 38,638; 38,206 | 2.2 | 44 (104) | 10.3 (10.6) |
| `narrow` | 116,065; 147,684 | 39,430; 37,378 | 3.4 | 29 (104) | 10.2 (10.2) |
| `tapered` | 78,601; 87,546 | 42,563; 29,666 | 2.3 | 42 (112) | 10.5 (10.3) |
| `mlp` | 4,668; 6,501 | 2,292; 2,345 | 2.4 | 583 (1,765) | 23.3 (25.0) |
| `one_worker` | 4,012; 4,560; 3,987 | 3,277; 3,134; 3,011 | 1.3 | 44 (80) | 9.9 (8.7) |
| `one_host` | 49,548; 41,800; 47,805 | | | 72 | 13.2 |

TorchRec's values are in parentheses. It split the longest bags on `multihot`, and ran without MKL's fast kernels.
The digests are those of the reference, which ran on an EPYC of family 26.

Three cases have only one run of release 0.3.0, of about 30 s on a busy machine and without a reference:

| Case | Samples/s | Ratio | Step p50, ms | Peak memory, GiB |
|---|---|---|---|---|
| `uniform` | 22,053 (9,295) | 2.4 | 136 (440) | 16.0 (15.7) |
| `long_bags` | 29,032 (28,183) | 1.0 | 95 (136) | 13.4 (14.4) |
| `low_skew` | 61,584 (17,243) | 3.6 | 51 (230) | 13.8 (14.1) |

## 0.2.0

Revision `be2e3ec`, medians of 3 alternating pairs on machines with other tenants, each with the reference's
digest. An independent run of the first case on an idle machine gave 2.1 times TorchRec.

| Case | 0.2.0 | TorchRec | Ratio |
|---|---|---|---|
| `marketplace` | 23,513 | 10,288 | 2.29 |
| `marketplace` at 1 Gbit/s | 6,619 | 3,131 | 2.11 |
| `marketplace_unlimited` | 29,558 | 18,403 | 1.61 |
| `uniform` | 19,592 | 10,221 | 1.92 |
| `multihot` | 51,804 | 35,250 | 1.47 |
| `one_worker` | 4,952 | 4,522 | 1.10 |
| `mixed` | 48,738 | 35,422 | 1.38 |
| `long_bags` | 19,250 | 17,016 | 1.13 |
| `low_skew` | 41,310 | 19,597 | 2.11 |
| `mlp` | 3,745 | 2,455 | 1.53 |

## PyTorch models in release 0.5.0

[Performance](../../docs/performance.md#pytorch-models) has the runs of revision `9479f28d`, with seed 4711, on an idle EPYC of
family 25. All tuning had been done on family 26, and we had expected about 2 times TorchRec for `dcn`. It got 0.91.

- One product of 256 × 3,456 × 512 ran at 70, 63 and 63 GFLOP/s (forward, input gradient, weight gradient), and in
  PyTorch at 87, 76 and 88. On family 26 the same command gives 196, 200 and 198 against 85, 86 and 86 without the preload.
- TorchRec's slower configuration ran once or twice. Without `--compile`: `dcn` 5,204; `attention` 12,009 and 10,444;
  `din_mmoe` 14,554; `hstu` 7,436; `hstu_shared` 28,612. With it at 5 Gbit/s: `dcn` 4,346.
- The median steps in ms were 831 (`dcn`), 281, 204, 324, 833 (`dcn` at 5 Gbit/s) and 73 (`hstu_shared`). The only commit cost
  at most 3% of a run. The peak memory of `dcn` was 12.4, 12.4 and 8.5 GiB without a link limit, and 7.2 to 8.6 with one.
- Both systems left much of the cores' time idle: ours 16% to 29%, and TorchRec 14% to 35%. A task of four micro-batches
  per worker leaves nothing to balance cores of unequal speed. That is a guess, since no trace was taken.

Five cases were measured later, at revision `de1dc16a` with seed 90417, on another idle EPYC of family 25. They are the manual's rows for
DCN, for DIN and HSTU at 5 Gbit/s, and for `hstu_shared`. The other four rows are of `9479f28d`. The changes in between did not aim at these models, and DCN did not move:

| Samples/s | `9479f28d` | TorchRec | `de1dc16a` | TorchRec | Before the final commit | Launch, s |
|---|---|---|---|---|---|---|
| `dcn_unlimited` | 7,459; 7,264; 7,133 | 5,206; 5,231; 5,064 | 7,080; 7,098; 8,569 | 5,124; 5,352; 5,203 | 7,060; 7,347; 8,881 | 10.5; 10.1; 9.5 |
| `dcn` | 6,186; 6,545; 6,526 | 4,729; 4,899; 4,983 | 6,562; 7,156; 6,451 | 5,255; 4,896; 4,679 | 6,980; 7,667; 6,702 | 10.0; 9.8; 12.0 |

Its launch had taken 11 to 13 s. `small_dlrm` ran on another core beside `din_mmoe` and `hstu_shared`, and a timeout ended its third pair.

## Large tables in release 0.5.0

Revision `6b19c2ef` ran against `8bcfe07` with seed 4712. It committed 30,448, 30,574 and 27,772 samples per second on `marketplace` (2.80 times TorchRec,
1.17 times 0.4.1), and 37,853, 43,693 and 33,869 on `uniform_8_workers` (1.75 and 1.09). The runs are
shorter than the standard 190 s, so their only commit weighs more: 22%, 12% and 21% of the `marketplace` runs, and 33%, 18% and 32% of
the others. One `marketplace` run committed fewer samples per second than the run of 0.4.1 after it, although its steps were faster.
The median steps in ms were 101, 115 and 114 against 131, 131 and 123, and on `uniform_8_workers` 143, 150 and 162 against 169, 174 and 171.
Idle time there fell from 11% to 4%, which is about two thirds of the gain.

The tables [below](#the-runs-of-revision-e4ac786f) have the same runs of revision `e4ac786f`, with seed 5813, after [factored gradients](factored-gradients.md).
The median steps in ms were 100, 101 and 96 against 127, 118 and 112, and on `uniform_8_workers` 125, 129 and 121 against 169, 164 and 157.

- On `marketplace` the ratio to 0.4.1 has not risen. Its steps before the final commit went from 35,260 to 40,169 samples per second, but those of
  0.4.1 also went from 31,042 to 34,361 on this other machine. The links are now 81% to 86% busy, and allow 49,000 without commits.
- The last run of `uniform_8_workers` committed fewer samples per second than the run of 0.4.1 after it: its final commit took 36% of the time, against 15%.
- The hypervisor withheld 4%, 2% and 12% of the cores' time from TorchRec's runs of `uniform_8_workers`, and at most 1.2% from the others.

### The runs of revision e4ac786f

They lasted 36 to 59 s, and had only their final commit.

| Samples per second, each run | `marketplace` | `uniform_8_workers` |
|---|---|---|
| Committed | 31,038; 32,315; 32,024 | 45,795; 48,622; 42,170 |
| Release 0.4.1, committed | 26,146; 27,742; 28,868 | 34,952; 34,073; 43,779 |
| TorchRec | 10,571; 10,820; 10,370 | 22,677; 22,291; 19,056 |
| Before the final commit | 40,169; 39,495; 42,035 | 63,889; 61,725; 66,030 |
| Release 0.4.1, likewise | 31,759; 34,361; 35,459 | 48,132; 48,727; 51,401 |

| Medians, with TorchRec's in parentheses | `marketplace` | `uniform_8_workers` |
|---|---|---|
| Ratio to TorchRec: committed; before the final commit | **3.03**; 3.80 | **2.05**; 2.87 |
| Ratio to 0.4.1, likewise | **1.15**; 1.17 | **1.31**; 1.31 |
| Share of the final commit in a run | 23% | 28% |
| Step p50, ms | 100 (388) | 125 (364) |
| Step p99 over p50 | 1.28 | 1.19 |
| Interface kB per sample | 58 (144) | 91 (191) |
| Idle time of the cores, before the final commit | 7% | 4% |
| Peak memory, GiB | 15.8 (15.5) | 19.0 (23.2) |
| Launch to first step, s | 7.8 (8.5) | 7.0 (9.5) |

### The published runs

[Performance](../../docs/performance.md#large-tables) has revision `94c1c38f` for `marketplace` (seed 6907), and for `requests`, `multihot`, `tapered`, `long_bags`
and `narrow` (seed 90417). The first 32 bits of each digest were compared with those of references that ran on an EPYC of family 26. `low_skew`, `uniform`, `mixed`
and `one_worker` are of `e43d1a9e`, and `uniform_8_workers` is of `e4ac786f`. Both precede the [restored prefetches](row-kernels.md#prefetches-that-were-missing) and the
[fix of the deleted loads](kernel-compilation.md#loads-that-llvm-deleted).

- `marketplace` went from 3.03 to 3.45 times TorchRec because its runs are now long enough to amortize the final commit, not because its steps are faster:
  the median steps were 103, 94 and 111 ms, against 100, 101 and 96 above. Another machine's spread hides a change of a few percent.
- Its fastest steps had the slowest commits: that run's p99 was 1.91 times its p50, and its final commit took 12% of it.
- We had computed 64 kB per sample with a commit every 60 s, and so a limit of 3.7 times TorchRec. The runs sent 54.8. That figure was for the slower steps of 1 Gbit/s.

## Details of the implementation in 0.5.0

### Comparison with TorchRec

| Option | Meaning |
|---|---|
| `--hosts`, `--workers-per-host`, `--link-bandwidth`, `--rows`, `--set` | Change the cluster or the job of each case |
| `--seconds`, `--steps`, `--commit-seconds`, `--no-export` | shardembed's run: about 190 s with a commit every 60 s. Both trees run the same steps |
| `--baseline="OPTIONS"` | One TorchRec configuration; can be repeated, and the fastest counts. By default, those that can win on this cluster |
| `--baseline-margin` | A configuration that is slower than the fastest by this share, 0.15 by default, is not repeated |
| `--systems` | A subset of `shardembed`, `checkout`, `torchrec` and `peer` |
| `--reference-digest`, `--no-reference` | Do not run the reference |
| `--data-directory` | Keep generated workloads there, and use those that it has |
| `--work-directory`, `--json` | The disk for commits and exports; a file for all measurements |
| `--append` | Add runs to those in the `--json` file, with its step counts and reference digests |
| `--no-warmup` | Omit the run of one step that fills the caches of compiled code |
| `--profile` | Add core microseconds per sample for each task of the trace. Idle time is split by where the model then runs: on the same host, only on others, or nowhere (`exchange`) |

### Synthetic workloads

The default is 16 million rows of 128 floats and 16 files of 32,768 samples; `demo` is smaller. With
few rows the skew is lower: 25% for `marketplace` at 1 million. Time and file size do not depend on
`--rows`. `--sorted-ids` numbers the IDs of each table by descending frequency.
