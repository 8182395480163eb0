# Where the time goes: 0.5.1 beside 0.5.0, with 4 billion rows on 64 hosts

**The committed rate is 1.35 times that of 0.5.0, against a target of 1.6.** The whole job takes 108 s instead of 176.
Only the last commit comes near its target, in two runs of three.

The questions for the cluster were whether the new balancing, plan, commit format, choice of receivers and start shorten the job on machines
with real steal time, and what limits it then. One machine has neither such hosts nor 16 GB of shards per host.

## Conditions

The job and the method are those of [the first table](full-size-time-table.md), with a commit every 40 of 160 steps and no export. The 66 machines were
EPYC of family 26, with 9% to 12% steal time during the steps and about 50% on the worst. Streams sent 373 MB/s on the median host and 180 on the slowest, and received 380 and 119.
Pages were faulted in at 1,672 MB/s (slowest 730), and disks wrote 928 MB/s. "New" is `46ea6805`.

0.5.0 chose no relocation on these machines, even with `plan.relocation = true`, `plan.sharding = "row_wise"` and a snapshot buffer of 0.2.
Its other three runs had a buffer of 0.1, and then a plan like that of the first table. The new code ran with defaults.

## Runs

They ran in this order, on the same machines. Times are seconds from the median host's launch. The rate is from the start of training to the last commit.

| Code | Committed samples/s | Step without a commit: median; mean | With one: mean | All steps: median; p99 | Last commit | Plan | First step | Whole job | MB per host and step |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0, no relocation | 53,800 | 0.44; 0.46 | 0.52 | 0.47; 0.90 | 14.5 | 38.5 | 80.7 | 176 | 60.1 |
| **New** | 80,000 | 0.28; 0.29 | 0.42 | 0.34; 0.83 | 6.4 | 18.3 | 24.8 | 90 | 42.7 |
| 0.5.0 | 48,200 | 0.39; 0.41 | 0.60 | 0.50; 1.26 | 15.3 | 23.4 | 67.8 | 171 | 44.6 |
| **New** | 64,900 | 0.30; 0.32 | 0.48 | 0.38; 0.96 | 14.2 | 23.4 | 33.9 | 114 | 42.5 |
| 0.5.0 | 47,900 | 0.37; 0.42 | 0.60 | 0.51; 1.28 | 16.6 | 29.0 | 71.3 | 176 | 44.5 |
| **New** | 63,100 | 0.37; 0.40 | 0.52 | 0.40; 1.09 | 6.4 | 18.4 | 26.8 | 108 | 42.6 |
| 0.5.0 | 48,100 | 0.31; 0.33 | 0.63 | 0.47; 1.47 | 16.0 | 33.7 | 87.5 | 191 | 44.5 |

All seven have the same digests. Those of steps 40 and 80 equal the reference's, which ran 82 steps. The first two runs were the fastest of their code, so the machines
probably became busier. Against the best run of 0.5.0, the new median is 1.21 times.

| | Target | Limit | New: median; range | Met |
|---|---|---|---|---|
| Committed samples/s | 1.6 times 0.5.0 | 172,000 (11.3 GB per host) | 1.35 times; 1.31 to 1.66 | No |
| Step without a commit | 0.17 s | 0.114 s (42.6 MB) | 0.30; 0.28 to 0.37 | No |
| Slowest 1% of steps | Twice the median | | 2.5 times; 2.5 to 2.7 | No |
| Last commit | 6.1 s | 3.0 s (1.13 GB) | 6.4; 6.4 to 14.2 | No |
| Whole job | 86 s | 43 s (30 of training, 11 of page faults, 2 to start) | 108; 90 to 114 | No |

## Phases

Seconds until 50%, 90% and all hosts had finished, in the run with the median rate and the run of 0.5.0 before it. Shares are of core time, up to the 90%, in the new run.

| Phase | 0.5.0 | New | Use and waiting | The last hosts |
|---|---|---|---|---|
| Agent start | 2.8 / 4.3 / 6.8 | 2.9 / 4.4 / 5.4 | 65% idle | |
| Listing, from the launch | 14.3 / 14.7 / 15.1 | 11.3 / 11.6 / 12.1 | 26% kernel, mostly page faults; 59% idle, waiting for S3 | All wait for the last file |
| Planning | 7.1 | 11.9; 6.6 in the third run | Probes and the search | Not traced |
| Seeding rows | 15.8 / 24.5 / 38.0 | 3.0 / 4.3 / 9.3 | 35% user, 53% idle | 41% to 47% steal time, in the third run |
| First step | 6.4 / 6.4 / 6.9 | 1.2 / 1.2 / 1.3 | 66% idle | |
| Step without a commit: replies received | 0.05 / 0.08 / 0.19 | 0.04 / 0.06 / 0.12 | Workers: 7% tasks, 2% sockets, the rest waiting for messages | No host is last in more than 10 of 63 steps |
| – gradients sent | 0.06 / 0.09 / 0.23 | 0.05 / 0.08 / 0.15 | | |
| – gradients received | 0.27 / 0.29 / 0.34 | 0.20 / 0.21 / 0.26 | | |
| – dense parameters installed | 0.38 / 0.40 / 0.48 | 0.29 / 0.32 / 0.37 | Beside the next replies | |
| Step during a commit: the same end | 0.55 / 0.58 / 0.70 | 0.43 / 0.47 / 0.60 | Links 39% to 54% busy | Two hosts are last in 27 of 95 steps |
| Commit (second of three) | 12.6 / 25.6 / 26.5 | 9.1 / 15.4 / 15.9 | 67% idle; paced for 7.6 s | |
| Last commit | 10.3 / 12.4 / 15.1 | 7.3 / 13.2 / 14.1 | 79% idle, links 24% | Hosts with 0% to 5% steal time. A slow receiver is the probable cause |
| The same, in the third run | | 4.6 / 5.9 / 6.1 | 64% idle, links 54% | |

The fullest host used 24.1 GiB instead of 28.1.

## Each change's own gain

No run at full size had only one change. These are the paired or smaller measurements.

| Change | Gain | Where |
|---|---|---|
| Balancing with one integrator | 17% of a step with three slow links of 32; none on equal hosts | [load-balancing](load-balancing.md#one-reduction-per-host-051) |
| A smaller window for background frames | About 4% on 64 hosts, at two standard errors | [lookahead](lookahead.md#background-frames) |
| The plan | 4% fewer bytes, and relocation without any option | [link-bytes](link-bytes.md) |
| Commit format 4 | 13% smaller files, and at most 1% once rows are far from their seeded values | [commit-bytes](commit-bytes.md) |
| No stripes for slow receivers | 23 s instead of 41 to 45 in a scale model. The further bytes leave 7% fewer on the links than in 0.5.0 | [stripe-transfer](stripe-transfer.md) |
| Listing and planning | A plan at 18 to 23 s instead of 23 to 39 | [time-to-first-plan](time-to-first-plan.md) |
| Early page faults and faster seeding | 6 to 11 s from the plan to the first step, instead of 42 to 54 | [time-to-first-step](time-to-first-step.md) |

An earlier run of unfinished code, on other machines with 14% steal time, reached only 47,500 samples/s. It showed that page faults in the agent's own process delayed
its start by up to 30 s, that a lock slowed the last sweep, and that the hop of column shards cost more than their bytes saved. All three were changed.

## What stands in the way

- **The step is a chain of tails.** Workers compute for 7% of it and the links are under half busy. Hosts that are slow for minutes now train on a quarter of their samples, and are no longer the last.
  The last host instead changes from step to step, and its lateness has a correlation of only 0.4 with that of the previous step, so no feedback can relieve it.
  On 32 quiet machines, the code before these changes took 0.137 s for 32 MB, which is 1.5 times its limit. Spinning and fewer cores did not help. Repeating a late host's work would need a second copy of its rows.
- **The dense parameters' hop is not on the critical path.** They arrive before the next replies, which wait for the same late host.
- **A commit lengthens a step by a third to a half.** Its bytes share the tunnel's queue with the step's, and which host is slow changes during a commit, while a file's receivers are fixed at its start.
  Surviving a third needs 1.43 bytes per byte.
- **The start** still reads all input before it plans, because the checksums identify the run.

The automatic commit interval was not measured at this size.

## Recovery

In one more job, 21 contiguous members were cut off for good, 45 steps after the last complete commit. The next step ended **54 s** later, on 45 hosts: 8 s to detect, 4 to probe and plan,
37 to restore and 5 for the step. No healthy host was declared lost. The next commit followed 47 s later, with the reference's digest. The fullest host then had 1.4 GiB left.
This plan had relocation, unlike that of [the 57 s](restore-at-scale.md#results) before these changes. The other three faults were not repeated.

## One machine

4 hosts of 4 workers at 5 Gbit/s on an idle EPYC, alternately, with equal digests. The reference was not run. Runs have about 20 s of steps and only the last commit.

| Case | Code | Committed samples/s | Before the last commit |
|---|---|---|---|
| `marketplace` | 0.5.0 | 23,600; 26,300; 26,900 | 37,800; 39,600; 40,000 |
| | `0b789e08` | 26,400; 30,500; 31,000 | 39,000; 43,800; 44,800 |
| `uniform` | 0.5.0 | 17,300; 23,000; 16,300 | 33,900; 33,600; 36,400 |
| | `0b789e08` | 18,000; 16,900; 17,000 | 30,900; 34,300; 34,300 |
| `dcn` | 0.5.0 | 6,050; 7,380; 6,680 | 6,610; 8,780; 7,200 |
| | `0b789e08` | 5,940; 6,680; 5,970 | 6,980; 7,350; 6,490 |
| `dcn`, a second series | 0.5.0 | 6,460; 7,900; 6,280 | 7,040; 8,740; 6,910 |
| | `7f9070b6` | 6,540; 6,370; 6,010 | 7,300; 7,020; 6,480 |

`uniform` is unchanged within its range. **`dcn` may be slower:** the medians of all six runs are 6,190 and 6,570, or 6% less, and 2% less before the last commit. 0.5.0 twice had steps of 442 ms instead of about 570, and the new code never.
Equal bytes in all runs show that no micro-batch moved. The cause was not found.

With 323 steps of `marketplace`, `7f9070b6` committed 35,000, 35,700 and 32,600 samples/s beside TorchRec's 10,600, 10,800 and 11,100. That is 3.23 times, and 3.91 before the last commit.
The manual's 3.45 is for 1,400 steps, which were not repeated.

The three clusters took 42, 140 and 222 core-hours.

## The cost of the later fixes

The input's memory budget changed how a step's samples are buffered. `7dc7fa73` and `a3a1a6f5` ran alternately as [on one machine](#one-machine), with seed 51 and equal digests.

| Case | Committed samples/s before | After |
|---|---|---|
| `marketplace` | 26,800; 32,200; 28,800 | 29,000; 27,400; 29,000 |
| `long_bags` | 27,000; 24,100; 28,200 | 28,800; 26,700; 24,800 |

The medians differ by 1%, but three such runs cannot exclude a cost of 5%. Two figures were worse in every run: the p99 step of `marketplace` by 6%, and the peak memory of `long_bags` by 0.2 GiB.
