# Changing a plan only for a measured gain

## Problem

Release 0.3.0 stopped one job 7 times because the speed of a host had changed, at 13 to 25 s each, and
another 29 times in 20 minutes because "another plan may be faster". Its review
([plan-correction.md](plan-correction.md)) weighed 7,000 explanations of one step time and then tried plans.
It never showed a gain on real machines. And it knew one rate for all links: when one of five dropped to
60%, the job stayed at 60%.

## Measuring a link

| Option | Outcome |
|---|---|
| A longer probe | It had not helped ([scaling.md](scaling.md)), and sees only the start |
| Bytes per step time | Rejected on paper: all hosts wait for the slowest, so all look alike |
| The median rate of a host's busy connections | Rejected on paper: it overstates the ratio, since a healthy host's other connections take what the slow one leaves |
| The sum of those rates, in the slower direction | Chosen. Links of 125 MB/s read 120 to 126, and the one at 60% read 0.57 to 0.64 |

Commits lowered the readings on virtual machines by up to a quarter and doubled the step time, so windows
omit them.

## The decision

| Question | Chosen | Other options |
|---|---|---|
| How to tell a gain from noise | Search under one window and judge under later ones | A fixed threshold: the best plan for noisy rates always looks good under those rates, and more so with more hosts |
| How long a gain lasts | 5 times as long as it was observed; [at first 20](#changes-soon-after-a-start) | Waiting until the loss equals the pause is safe, but takes 100 s for the slow link. The rest of the job justifies any change |
| After a change | It owes its pause until measured steps have repaid it. Each unpaid change quadruples the next observation | |
| The running plan's time | The lower of its prediction, with the observed micro-batches, and its measurement | The prediction alone promised 30% on 8 machines and delivered about 10%, since steps also [balance themselves](lookahead.md) |

That lower limit once kept a host with a 17 times slower CPU at work for a whole job. On an overloaded
machine a small job's tasks took 164 times their prediction, so the corrected wake-up delays alone were 0.9 s,
against a measured step of 0.5 s, and no plan could gain. Two fixes failed under the same load: omitting only those
delays, and giving all overheads the measured time that nothing else explains. Recorded windows showed why: the
running plan was predicted at 4.7 s with overheads and 0.06 s without, and took 0.6 s, so no absolute time was
usable. If the prediction is over twice the measurement, the plans' predictions without overheads are now
compared with each other. Unexplained time still counts for both plans, unless a CPU has a penalty. The test then
passed on four cores beside eight busy loops, at 228 to 411 times the predicted task time. At 126 times it
changed too late, because the prediction was below that limit. A penalized CPU is therefore judged without
overheads whenever they are over half of the prediction. The errors of real jobs were at most 27%, so their other decisions do not change.

The explanations and the trials are gone. The three files did not shrink (570 lines, from 410), because
they now also measure links and replace the stops for host speeds.

What went wrong:

- **Shares in proportion to the links were too large.** A host with the share s sends s(1 - s) of the
  vectors, and as much of the dense model as any other. Of 64 micro-batches, the link at 60% needs 7, not 8.
  With a margin for commits it gets 6. One run with 8 ended at 79%, and two with 6 at 88% and 89%.
- **The first window of a slowdown is a mixture.** It read 0.74 to 0.82 for 0.6. A candidate is now replaced
  when the imbalance grows by 5%, and its successor keeps its evidence.
- **A search in a thread of the coordinator took 6 to 17 s** on a busy host of 2 cores, with the GIL. It
  now runs in a process of lower priority, and examines fewer variants.
- **The first window after a start** has 1.7 times the CPU time, from the first step, and causes up to two
  needless searches. Windows now begin after 20 s.

## Results

`python -m benchmarks.planner.link_drop`: 5 hosts of one worker on an idle virtual machine of 8 cores,
1 Gbit/s, `marketplace` with 6 million rows, default settings. Rates include commits, and are relative to
the 105 s before the drop.

| Code | Trains with the new plan after | Rate from 120 to 210 s |
|---|---|---|
| 0.3.0 | never | 60% |
| First version | 61 s; 53 s | 88%; 79% |
| With the margin and the replaced candidate | 57 s; about 65 s | 89%; 87% |
| With steps that also pass micro-batches | No change of plan: that gave 87% after 30 s, and about 92% between commits | 84% |

The links together have 92% of their earlier rate. The pause was about 10 s, and was repaid within 90 s.
The last run is one point short of the target of 85%. A new plan might add 5%, which is under the threshold,
and commits dominate the rest: the slow host stores as many stripes as the others.
[load-balancing.md](load-balancing.md#one-link-at-60) has the bound and the later runs.

Quiet runs of `marketplace` with 28 million rows on 8 virtual machines of 2 cores, whose links read 0.5 to 1.3
times the median:

| Code | Minutes | Changes | Their cost | Step before; after |
|---|---|---|---|---|
| First version | 31 | 1, after 37 s | 15 s, or 0.8% | 0.34 to 0.46 s, partly during commits; 0.30 to 0.31 |
| With steps that pass micro-batches | 26 | 0 | 0 | |

In the second, one host was reported as 2.3 times slower and kept. Two pairs of 600-step runs with and without
the review were inconclusive: 2.75 against 2.44 steps/s, and 3.31 against 3.11 without any change of plan.

On 254 one-core hosts, the review changed from `host` to `grid` after 31 s, and steps went from about 0.7 s
to 0.58. A second change, after a recovery, kept the routes; steps took 0.63 to 0.75 s before it and 0.64
after it, so it probably did not pay. No change followed in ten minutes.

## Changes soon after a start

Two of three runs on 8 machines changed their plan 29 and 50 s after the start, for pauses of 17 and 15 s.
One of them did so again 24 s after a recovery, and a fourth run 39 s after one. Whether they paid is unknown,
but their evidence was wrong:

| Cause | Fix |
|---|---|
| A window began before each search and ended after it. So it had the 5 to 13 s in which the search took a core of the coordinator's host, and any commit in that time. Two such windows read 0.41 and 0.53 s per step, between windows of 0.33 to 0.39 | No window includes a search, or the 4 s after it |
| Windows during commits counted after 30 s, and these commits take up to 40 s | After 120 s. Repairs and loads count as commits |
| Two windows, or 10 s, justified a pause of 15 s for a gain of 15% | That now takes 40 s. A return to the earlier plan counts the 16 windows that showed the loss, or it would have become slow too |

One quiet run of 30 minutes followed, with `marketplace`, 28 million rows and 8 virtual machines of 2 cores. It
also logged the link rates, which ranged from about 0.7 to 1.3 times the median. It made 2.87 steps/s, commits
included, with **four searches and no change of plan**, and named no straggler. The six commits from step 21 to
2,681 had the reference's digests, which end at step 2,900. So changes cost nothing, and this run does not show
that one pays.

**The price:** a link that drops to 60% now gets no new plan, because the steps balance it before the
evidence suffices. An immediate change had been up to 5 points better between commits.

**Still wrong:** the cost model charges moves and shared rows in proportion to a host's share s, not to
s(1 - s). It predicts 85% for the plan that kept 93% with that link, so it underrates unequal shares.

## Identical starts, and forced plans

[cost-model.md](cost-model.md#the-choices-of-all-workloads) has a later and complete comparison.

Five starts on the 8 machines chose the same routes and relocation, 72.7 to 73.0 kB per sample, and 2 rounds
(once 3). Their probes read 109 to 133 MB/s. Over 130 steps they trained 2.40, 2.56, 2.61, 2.49 and 2.56
steps/s, a range of 8%. Runs of 600 steps a few minutes later ranged from 2.4 to 3.3, so the machines vary
more than that.

Median step in ms of the automatic plan, and of the best of four forced ones (1 or 4 rounds, relocation on or
off). One run each, of 4 hosts of 2 workers on one machine with 4 million rows. Equal plans differed by up to 7%.

| Workload | 1 Gbit/s | 2.5 Gbit/s |
|---|---|---|
| `marketplace` | 377; 383 | 157; 159 |
| `multihot` | 113; 108 | 62; 58 (the same plan) |
| `uniform` | 515; 517 | 216; 210 |
| `mixed` | 89; 88 | 53; 54 |
| `long_bags` | 167; 164 | 114; 120 (rounds only) |
| `low_skew` | 209; 208 | |
| `narrow` | **48; 44** | |
| `tapered` | 62; 61 | |

`narrow` lost to relocation, whose CPU limit was then [raised](cost-model.md) without another run. One round
no longer wins on `long_bags`: in two more runs each, it took 124 and 137 ms, and the automatic four 124
and 136. These runs were not repeated with 4 workers per host at 5 Gbit/s.

## Details of the implementation in 0.5.0

### While the job runs

The coordinator measures windows of at least 5 s and 4 steps. They omit the first 20 s of a generation,
searches, and up to 2 minutes of commits, repairs and loads.

| Measurement | Method |
|---|---|
| Each host's link | The rates of its connections while they have unacknowledged data, summed in its slower direction. This needs 256 kB per connection and step |
| The cost of CPU work | The workers' time in tasks, relative to the prediction |
| The speed of a slow host | The same, relative to the median host. While there is one, the speeds of all other hosts count too |
| The input | At a commit: lookups, requests and updates, relative to the prediction. A difference of 15% samples the coming batches again |

When these change, and about every ten minutes, a background process searches for a better plan. It
gives each host micro-batches and shards to suit its link and cores, and keeps forced settings. The
event `plan_reviewed` reports each search. The job commits and changes its plan only if:

- under the speeds of at least two later windows, the new plan is predicted to be 8% faster;
- the time saved is twice the pause, which is a commit, a restart and the transfer of shards. A gain
  is assumed to last 5 times as long as it has been observed, and at most until the job ends.

Until the measured steps have repaid a change, the next one needs a four times longer observation. The
job returns to the earlier plan if the new one measures 15% slower.
