# Balancing in every step

## Problem

Once no reply waited for a move ([lookahead.md](lookahead.md), which also has the conditions), the
interface of one host in 16 carried 215 MB/s in every tenth of the step, while the others reached 300 and
then idled. Which host is slow changes within a minute. A new plan takes a commit and a reload, so it
comes too late.

## The signal

| Option | Outcome |
|---|---|
| A host's own wait for the others' summaries | Rejected on paper: it misses a slow sender |
| Each manager's own view of the arrival times | Worked on 16 hosts. But hosts serve their peers in a fixed order, which biases one view, and moving samples needs one answer |
| **The mean of all views** | Chosen. Two more words in each summary, and no further message |

A host's *delay* is the arrival of its last reply plus that of its last gradient, relative to the median
host and to the step time. A slow sender is late in both, and a slow receiver in the second.

## Shared rows

The holder of a row with `k` users carries `2 (k - 1)` vectors. Any user can be the holder, and passing
the row on replaces a reply, so it is almost free. Such rows are a fifth of a host's traffic. An
integrator turns the delay into a share of them that the host avoids.

| Hosts | Without, ms | With, ms |
|---|---|---|
| 16, with a gain of 0.5 and each manager's own view | 203, 203 | 184, 186, 188 |
| 16, while several machines were slow; gain 0.4, mean view | 217 (0.3.0) | 208 |
| 64, together with micro-batches; gain 0.4 | 278 | 270, 267 |
| 4 on one machine with equal links of 1 Gbit/s; gain 0.4. Medians | 425, 426, 421 | 439, 441, 437 |
| The same with the final constants. Medians | | 423, 419, 430, 424 |
| 16 with equal links of 1 Gbit/s; final constants | 433 | 439 |

**The loop oscillated** on the equal links, with a period of 32 steps and delays of 30%. We had taken the
effect of a share from its bytes, a quarter of a step. On saturated links the backlog accumulates, and it
is more than twice that. The gain is now 0.2, and the tolerated delay grows with fewer hosts. The rows
with 16 and 64 unequal hosts were not repeated with those constants by themselves.

## Micro-batches

Decoding hosts address samples many steps ahead, so a host receives its planned share and passes it on if
the agreed ranges differ. Ranges stay contiguous, because the seed of a micro-batch depends on its position.
In such a step most samples cross twice, which is under 1% of the bytes.

A moving average of the delays, less the expected effect of the micro-batches that had already moved,
predicts each host's delay. Micro-batches move from the latest to the earliest host while the gap exceeds
two of them.

| Expected delay of 1 of 8 micro-batches | Result on 16 hosts |
|---|---|
| 0.09, its share of the bytes | Oscillation: one host alternated between 5 and 8 micro-batches, and between delays of -0.5 and 0.6. 202 and 229 ms |
| **0.2**, and half the smoothing rate | One or two hosts give up one. 226 and 208 ms |

**Without a slow host its gain is not shown.** Equal runs varied more than that. In one run on 16 hosts of
4 cores whose modes alternated every 32 steps, a step took 209.5 ms without passing, 2.8 ± 7.5 ms less with
it, and 5.0 ± 3.6 less with a gap of 1.2 micro-batches. On 64 hosts one micro-batch moved in one
run, and six in a run with several slow machines.
It is for a host that shared rows cannot relieve, as in a run in which one machine stretched the step from
188 to 325 ms. With one of 16 links at half its rate, that host had avoided all shared rows after 18 steps
and given up two micro-batches after 24. The coordinator then removed it, as it does in 0.3.0.

The limits, half and five quarters of the planned count, bound the buffers and leave a very slow host
visible to the coordinator.

## One link at 60%

`python -m benchmarks.planner.link_drop`, under the conditions of [plan-changes.md](plan-changes.md#results).
Without balancing, the job keeps 60%.

**The bound.** A host with the share s sends s(1 - s) of the vectors, so ideal shares keep 93%. Whole
micro-batches, 15, 15, 14, 14 and 6 or 7 of 64, keep about 90%. A commit costs 4 s on equal links and about
7 s afterwards, because the slow host receives as many stripes as the others. The 90 s that are measured
contain one commit, which leaves about 86%.

Rates from 40 to 60 s after the drop, without commits, one run each:

| Rule | Extra micro-batches; the last host is slow | Rate |
|---|---|---|
| The gap of 0.3 alone | 2, 1, 0, 1, -4. The slow host stays the latest | 82% |
| A host that has given up two counts as if it had one more | 3, 3, 0, 0, -6. Healthy hosts' delays are biased by 0.2, and hardly show their loads | 86% |
| Each further extra one costs double, and the slow host avoids all shared rows; a margin of 1 or 2 | 1, 1, 1, 1, -4 | 86% |
| The same with a margin of 2, and without the forced avoidance | 2, 2, 1, 1, -6. All links are over 93% busy | 91% |
| A margin of 3 | A healthy host gave up three, and lacked two or more for 30 s | 88% |

**Wrong guess:** that a slow host should give up shared rows first, since they are free. Then it looked on
time with 8 micro-batches, and steps were slower than with 6 and all shared rows. A constant margin of 2 can
also keep a recovered host at -2. The chosen margin is half of each micro-batch after the first, which is 2
at -5 and always returns.

| With default commits | Between commits | From 120 to 210 s |
|---|---|---|
| Before | 87% | 82.9% |
| After, three runs | 91%, 88%, 91% | **86.3%, 82.8%, 86.2%** |
| Before, in a run whose review changed the plan after 17 s. Part of its commit fell before the 120 s | 93% | 91.6% |

The target is 85%, so one run of three misses it. No run with the new rule changed its plan.

Fewer stripes on the slow link were not built. By computation, none there would cut a commit's link time
from 10.6 to 8.3 s on 5 hosts, which is 2.5 points, for an eighth more bytes on 4 disks instead of 5. From 11
hosts on it would cost no further bytes. It needs the review's link rates in `list_candidates`, and a disk
limit that allows for them.

## Next

The two slowest of 64 hosts still had delays of 0.1 to 0.3 with all shared rows gone, below the gap for a
micro-batch. Smaller micro-batches, or a measured effect per host, would move more. If all hosts were
equally busy at the median stream rate, the step would take about 175 ms instead of 270.

## Details of the implementation in 0.5.0

### Balancing in every step

On 3 or more hosts, each host measures how much later than the median host's the vectors of every other
host arrive. Within about 20 steps, and without a pause, a late host gives work to early ones:

| Work | Limit |
|---|---|
| Relocated rows that several hosts use | All of them. On `marketplace` they are a fifth of a host's traffic |
| Micro-batches | A host keeps at least half of those in the plan, and takes at most a quarter more |

The work returns when the host recovers. A host that stays too slow is handled as follows.

### The benchmark of late hosts

```sh
python -m benchmarks.multihost.late_hosts job.toml --hosts 16 --set plan.route=grid --checkouts . ../release
```

As root, it prints the mean step of each checkout while one host is suspended, briefly slow or always slow.

### The rate with a slow link

When one of 5 links of 1 Gbit/s drops to 60%, a job keeps 86%, 83% and 86% of its rate from 120 to 210 s
later, commits included. That is three runs of `python -m benchmarks.planner.link_drop` on an 8-core
virtual machine, with `marketplace` and 6 million rows.

## One reduction per host (0.5.1)

**Problem.** On 64 hosts, three hosts had two to three times as much steal time as CPU time for minutes. They were last in most
steps, and gave up no micro-batch in the 20 steps that were recorded. With 8 micro-batches per host, the gap that moves one was 0.4 of a step,
and a host kept half of them. One machine has no such hosts, so two questions went to a cluster:

1. Does a faster rule with a smaller dead band shorten the mean step?
2. Steal time is mostly the latency of waking an idle virtual core. Do spinning workers, or workers on fewer cores, reduce it?

**Method.** 32 hosts of 8 workers (EPYC of family 25), `marketplace` with 500 million `block16` rows, batches of 16,384, relocation, no commits.
Streams sent 357 MB/s on the median host. Variants alternated in random order within one run, in blocks of 28 steps for the rules and of 5 or 7
steps for the others. A cell is the change of the mean step, with its standard error. The cluster took 42 core-hours.
**These machines had no host with much steal time,** so three links were limited to 1,000, 1,300 and 1,600 Mbit/s, like the slowest of the 64.

| Rule | Equal hosts: 547 steps of about 148 ms | Three slow links: 423 steps of about 225 ms | Their micro-batches |
|---|---|---|---|
| That of 0.5.0 | 0 | 0 | -4, -2, -1 |
| No balancing | +1.6 ± 4.7 | +130 ± 10 | |
| An integrator for the micro-batches, beside the old one for shared rows | -2.5 ± 4.5 | -7 ± 13 | -5, -4, -2 |
| **One integrator: first all shared rows, then micro-batches** | -1.3 ± 5.4 | **-38 ± 6** | -6, -6, -3 |
| The same with twice the gain and half the tolerance | +17 ± 7 | +118 ± 9 | None |

The last rule ran away: noise alone, with a deviation of 0.13, made every host give up work, and then none could take it. The kept rule
subtracts the mean excess, so noise cannot raise the sum. The two integrators of the third row worked against each other: once
micro-batches had moved, the host was on time and took its shared rows back.

| Workers, on the equal hosts: 483 steps of about 160 ms | ms |
|---|---|
| No spinning; 1 ms; 30 ms, instead of 0.05 | +0.4 ± 5.6; +9 ± 5; +24 ± 4 |
| All 8 on 4 cores; on 2 | +5 ± 5; +44 ± 4 |

So neither was kept.

**Few hosts.** With one of 5 links at 60% (`link_drop`, 200 Mbit/s, 64 micro-batches of 8 samples, no commits, one run each), as the rate from
60 to 80 s after the drop:

| Rule | Rate | The slow host's micro-batches |
|---|---|---|
| 0.5.0 | 91% | |
| The cluster's best | 78% | |
| Delays relative to their median | 79% | -2 or -3 |
| And the later of the two phases instead of their sum | 81% | -3 |
| And the arrival of moves as part of the first phase | 80% | -2 or -3 |
| **The sum again, and a margin of a quarter** | 91% | -5 or -6 |

Wrong guess: that an early phase hid a late one, or that the others waited for the slow host's moves. A host with few vectors is simply
on time, while its link is still full. The margin was needed in 0.5.0 for the same reason. A larger one would keep a recovered host from
taking its work back on large clusters, where giving up 3 micro-batches made a healthy host only 0.2 early.
[The patch](load-balancing-variants.patch) has the compared rules, for `2eb9aaf6`. The subtracted mean, the median and the margin were not part of the cluster's comparison.

**On 64 hosts with real steal time** (14% on average, and about 50% on ten of them), with 4 billion rows and no commits, blocks of 22 steps
alternated for 405 steps of about 420 ms. Without any balancing a step took 63 ± 20 ms longer than with the kept rule. Twice the gain with a smaller
tolerance took 12 ± 20 ms longer. The rule of 0.5.0 was not among the variants. Another run of 307 steps answered the second question:

| Workers | ms |
|---|---|
| No spinning; 2 ms, instead of 0.05 | +15 ± 17; +40 ± 12 |
| All 8 on 4 cores; on 3 | -1 ± 14; +7 ± 12 |

**What remains** is not one slow link. The slowest hosts then sent 20 MB per step instead of 40, and were no later than the others. The last host
changed in nearly every step, and a host's lateness had a correlation of 0.4 with that of the step before. A step of 370 ms was a chain of such tails.
Milliseconds after the median host had the previous step's summaries, as medians of 200 steps:

| Event | First host | Median | Last |
|---|---|---|---|
| Rows updated, with the block sums of column shards | -9 | 40 | 134 |
| Replies sent | -1 | 55 | 178 |
| Replies received | 140 | 197 | 268 |
| Gradients sent | 160 | 218 | 317 |
| Gradients received | 306 | 357 | 411 |
| Whole rows updated | 339 | 379 | 464 |
| Dense parameters installed, beside the next replies | 422 | 463 | 539 |

The median host has a phase's last message 20 to 40 ms after the last host has sent it. The dense parameters arrive 100 ms before the
next replies, so their hop is not on the critical path, and removing it would gain nothing.
