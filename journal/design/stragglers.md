# Stragglers

## Problem

In 0.2.0 one link at 120 Mbit/s left 10% of the rate while a spare was idle, and a disk at 1 MiB/s
stopped training for 134 s. `status` compared each host's own time with the median. That ignores links,
and it named a healthy host for 28% of a clean run.

## Options

| Question | Chosen | Rejected on paper |
|---|---|---|
| How to measure | Counters that exist anyway: task times, `TCP_INFO`, time in writes and fsync | Active probes compete with the job, and a short CPU probe gets a sleeper's priority |
| What to compare with | The median host, scaled by the plan's predicted work | The host's own past misses a host that is slow from the start. The cost model's absolute times were 2.1 times off on the test machines |
| When to act | A score that rises with the logarithm of the slowdown and falls by 0.25 per second | A fixed window is too slow for a dead link or too fast for a noisy CPU |
| How to leave | A commit with a timeout, and then a rollback | Always committing waits for the slow disk. Always rolling back can lose 10 minutes |
| Where shares live | In the plan, so they change with a generation | Changing them per step would also need shards to move, and samples are routed many steps ahead |

The limit of 6% below which a slow CPU is removed instead of used is an estimate, not a measurement.

## What went wrong

- **Loss was nearly invisible.** We first required one connection to be 40% busy. With 20% of a host's
  incoming packets dropped, its peers stall one at a time, and the host was named after 45 s and not
  removed in 2 minutes. Summing the busy time of all its senders removed it after about 80 s.
- **Delayed acknowledgements hid the rest.** With small messages a healthy connection has
  unacknowledged data for up to 40 ms per step, so the lossy one looked only 3.3 times slower while the
  job had lost 95% of its rate. Dividing a rate by `1 + 20 * retransmitted fraction` cut the 80 s to
  about 20.
- **Healthy machines looked slow.** On 8 virtual machines the workers spent 14% to 63% of the time in
  tasks for equal work, up to 2.1 times the median for seconds. The host at a third of its CPU had 77%
  to 85%. No healthy host was named, but we raised the saturation limit from 35% to 50% after that run.
- **That limit then hid a real straggler.** In a job with 10 ms steps, a host that ran a tenth of the
  time had 21% to 62% in tasks, against 4% to 8% on the others. A slowdown of 3 now needs only 20%.

## Results

`marketplace` with 3 million rows on 8 virtual machines of 2 cores, with default settings. One run had
the four faults in this order. All 18 commits had the reference's digest, and no other host was named.

| Fault | Spare | Named after | Training without it after | Samples/s before, after | Of the rate before; of the first rate | Replayed steps |
|---|---|---|---|---|---|---|
| Link at 96 of 960 Mbit/s | Yes | 6 s | 24 s | 11,900; 10,400 | 87%; 87% | 114 |
| 20% packet loss | No | 8 s | 20 s | 10,400; 8,400 | 81%; 71% | 10 |
| Disk at 1 MiB/s | Yes | 12 s | 35 s | 10,200; 9,200 | 90%; 77% | 90 |
| A third of the CPU | No | 10 s | 30 s | 9,200; 9,800 | 107%; 83% | 0 |

The machines differed in speed by up to 3 times and varied over time, and commits are more frequent
after a recovery. Eight healthy hosts trained 11,900 samples/s at first and 10,200 later.

On 4 hosts of 4 workers on one machine, a host at a third of its CPU stayed and got less work after
29 s. The rate fell from 54,800 samples/s to 16,100, and was 30,200 for the 20 s after the change and
41,300 (75%) in the 20 s after that.

In 15 minutes without faults, on 4 hosts that shared 2 cores, no host was named.

The run on separate machines misses the target of 90% with a spare for the
slow link (87%). Relative to the first 47 s of the run, it also misses the targets for loss (71% against
80%) and for the disk (77% against 90%). We did not separate the drift of the machines from the shorter
commit interval after a recovery. Each fault was run either with a spare or without, once.

Both rollbacks with a spare were expensive, 114 and 90 steps, and the commit that preceded them never
finished. Rolling back at once would have saved 9 s each time.

## False alarms on large clusters

On 1,000 hosts, 0.3.0 named 13 healthy ones, eight of them while no step ran. On 8 machines it removed a
host whose link looked 3.5 times slower during one commit at full speed.

The slowest of n healthy hosts is further from the median the larger n is. We considered three limits:

| Limit | Outcome |
|---|---|
| The spread of the hosts, times the normal quantile for n | Rejected on paper: virtual machines have heavier tails than that |
| A multiple of the 90th percentile | Rejected on paper: the maximum still grows relative to it |
| A multiple of the ninth slowest host | Chosen. That ratio does not grow with n even for a power law, and nothing changes up to 16 hosts |

Suspicions per check among simulated healthy hosts, with log-normal speeds (0.15 for cores, 0.4 for
links, 0.5 for disks), mean of 200 checks:

| Hosts | 8 | 16 | 64 | 256 | 1,000 |
|---|---|---|---|---|---|
| Against the median | 0.2 | 0.3 | 1.0 | 3.2 | 12.2 |
| Against the ninth slowest | 0.2 | 0.3 | 0.03 | 0.005 | 0 |

The price: nine equally slow hosts hide each other, so [this rule was replaced](#many-slow-hosts). The [review](plan-changes.md) still gives slow links
fewer bytes. Drift of the input uses the same rank, and needs 2,048 samples per host.

Evidence now accumulates only when a step has finished, except for disks, which can be the reason that
none does. One long step counts for a second, so a suspension names nobody; consecutive long steps count
fully, or a dead link would never be named. During a commit a link must be 6 times slower.

In a quiet run on 8 machines with the review disabled, the weakest one measured 2.1 times slower and was
removed. The job made 2.44 steps/s, and 2.75 in one run with that host on half a share of the samples.
A removal without a spare now needs a slowdown of 3.

In ten quiet minutes on 249 one-core hosts, three neighbors were named seven times with a link 1,000
times slower, and none was acted on. All were in the incomplete last row of the grid. Seven relays
only receive from such a host. The meter gave their idle connections to it a rate of 0, so two more
senders made a majority. It now omits idle connections. This is from reading the grid's layout; the run
was not repeated.

## Slow links after a restart

Two fault runs on 8 machines removed a host for a link that was about 4 times slower, 20 to 22 s into a
generation and about a minute after that host's restart. Each removal cost a rollback and an eighth of the
cluster. Six of seven times that a link was first named in a generation on 5 to 8 machines, that was 10 to 23 s
after its start.

In the run of 0.4.0 the link was really slow, but only for a while. Steps took 0.55 s instead of 0.33 for 15 s,
in two consecutive generations, and were back at about 0.4 s when the host was removed. No commit or repair
was running, so our guess of other traffic was wrong there. The removal came too early: the slowdown had cost
about 7 s, and the removal cost 16 s and 36 replayed steps.

| Change | Why |
|---|---|
| A link that is less than 6 times slower is acted on after 60 s | A measured slowdown of 4 made steps 1.6 times longer. A minute of that costs about as much as a removal |
| Any transfer between agents counts like a commit | Repairs by copy and preloading use some links only. Each agent counts the bytes of its own connections, so a new kind of transfer needs no flag. The interface's counters were rejected on paper: they would excuse a link that another program fills |

Why those links were slow is still unknown. One more restart after a power loss, with each machine's counters
recorded, did not repeat it: the link kept its rate, although the host read its commit files at 50 MB/s for
a minute. The fault scenarios `lose_packets` and `throttle_coordinator_link` still end with a removal.

## Many slow hosts

On 500 machines, 0.4.1 replaced no slow host while five spares idled. One was 6.6 times slower than the median, but
the ninth slowest was 3.2 times slower too. The others were never saturated, because they waited for the slowest,
and each recovery erased the evidence. On 58 machines the task times were 32, 75, 158 and 268 ms at the minimum,
median, 90th percentile and maximum. So there is no gap between healthy and slow hosts.

The ninth slowest was a stand-in for the real question: what does the job gain? The reference is the median again,
and `decide_reaction` asks that question for the slowest 1, 2, ... hosts together.

| Question | Chosen | Other options |
|---|---|---|
| The gain | The busy fraction of the slowest, times one minus the ratio of the next slowest member or spare to it. In a continuous spread it is small by itself | The cost model's prediction takes a search per set, and was 15 times off under CPU quotas |
| When it pays | Once the hosts have cost one pause, as in the ski rental problem. Each change in the last 10 minutes adds another | Rejected on paper: the review's rule, that a gain lasts 5 times its observation, would replace hosts whose steal time lasts a minute |
| Saturation | Some CPU must delay the steps by an eighth, and then all slow ones are suspect | It replaces two limits per host (50% busy, or 20% from 3 times slower) |
| Steal time | The larger of the tasks' slowdown and that of (busy + steal) / busy | Their product counts the steal time within tasks twice. The workers' CPU time includes their spinning |
| The speed of a spare | The least CPU time of 12 runs of zlib, 10 ms in all, times the steal and quota factors | Wall time would measure the start of the host's own workers. On a busy machine the probe ranged from 0.71 to 1.00 ms, so differences below 1.45 are ignored |

The simulated clusters of `tests/cluster/test_straggler_simulation.py` replace 5% of 4 to 1,000 hosts in one change. With
processors that differ by 2 times and steal time that changes every minute, they keep their members.

`python -m benchmarks.planner.slow_hosts` ran 20 one-worker hosts with quotas of 0.17 cores, on 4 cores of a busy machine, with
`marketplace`, a million rows and batches of 1,280. The agent's fixed work makes a third of the quota about 5 times slower, and half
of it 2.8 times. **Each row is one run**, and the rate before the drop varied by 20% between intervals.

| Quotas divided by; spares | Code | Changes | Last change trains after | Rate after 120 s |
|---|---|---|---|---|
| 3; 1 | New | 1 | 44 s | 103% |
| 3 and 2; 2 | 0.4.1 | 2 | 93 s | 110% |
| | New, first version | 2 | 104 s | 113% |
| | New | 1 | 65 s | 4,650 samples/s. Another job disturbed its start; the other runs began at 3,700 to 4,500 |
| 1.7 and 1.7; none, on `grid` | New | 0 | | 80% |

**The first version was no better than 0.4.1**, which handles a few slow hosts among 20 one after another. The second host had a few
seconds less evidence, so its change was not due yet. A due change now takes all reported hosts that raise its gain.
More than eight slow hosts, which 0.4.1 cannot see, ran only in the simulation.

In the last row both hosts were penalized, but four reviews found no gain. Under a quota, the calibration and the core count both
include the throttling, and the review corrected that by a factor of 0.05. So less work for a retained host is not shown by a run.
At a launch of 3 members and a spare, the agent with a third of the quota became the spare.
A coordinator with a third of such a quota missed its timeouts, so the benchmark's coordinator is dedicated.

## Hosts that do not relay

Every host of the grid relayed the same bytes, about as many as it requests. `Plan.excluded_relays` gives the sources of such a host to
the others of its column, as an incomplete row already did. A single substitute would have twice the work, and be the next slowest.
The cost model assumes that those sources are no longer pooled, and the plan excludes hosts only if it predicts a gain.

These are **predictions** for `marketplace` with 1.75 billion rows, 488 micro-batches, one-core hosts of 3.4 GiB and links of 100 MB/s.
Real agents reach the reference's digest with excluded relays, but their gain has not been measured.

| Hosts | Step, ms | Also without relaying | Also with extra micro-batches spread over the columns |
|---|---|---|---|
| 488 | 313 | | |
| 481 | 364 | 322 | 318 |
| 439 | 394 | 404, so not chosen | 366; 378 if they relay |
| 488, of which 25 have 40% of the speed | 438; 406 with their micro-batches moved | 319 | |

The equal division gave every ninth of 439 hosts an extra micro-batch, which in rows of 21 loads only some columns. One round
instead of two was no remedy: 413 ms on 481 hosts. Standbys now train if that restores an even division. Without one, the
loss of the coordinator costs a recovery of 19 s, whereas uneven steps cost 2% to 17% for the rest of the job.

## The pause on 500 machines

Four of five runs on 468 members [replaced 26 or 27 hosts](scaling.md#500-machines), with 50 to 70 steps left. That took 31 to 43 s where
the policy had assumed about 10, of which the slowest spare's load was 10 to 26 s.

| Option | Outcome |
|---|---|
| Spares preload before the stop, as for a silent host | Chosen for slow CPUs. A slow link or disk also delays commits, so its host leaves at once |
| The rounds of a join, which also shorten the last commit | Not built: they slow down every step, and gain at most the 10 s of that commit |
| Predict the pause from the running generation's restore and first step | Chosen. It gives about 17 s on those machines, against about 20 that should remain with a preload |

## The gain and the pause on 500 machines

The recorded events and CPU counters of those runs showed four errors.

| Error | Evidence | Change |
|---|---|---|
| The gain took the next slowest host's mean as the new step | Replacing 27 hosts of up to 4.9 times the median should have left 2.4. The slowest then had 3.3, and the step fell by 9% where about 25% were predicted | The limit is the mean, over the last 20 checks, of the slowest remaining host **at each check** |
| The pause had the committed rows only | 40 MB were committed and 190 had changed. The stop waited 13 s for their commits, and the repair afterwards made three steps of 2.4 to 3.6 s | The changed rows count three times: for the commit, the load and the repair. That gives about 33 s for that run |
| Breaking even sufficed | Both predictions err in the same direction | The remaining steps must save twice the pause, as for a [change of plan](plan-changes.md) |
| The probe missed the slowest host | It took 25 s to start, against a median of 9, and had the longest tasks in five of eight runs. In the best run it was a spare, because it was not ready in time | Agents whose start took 1.45 times the median's become the spares too |

Of the signals at a launch, the start's duration had the best correlation with a host's later load: 0.59 to 0.66 in three runs, against 0.54 to 0.59 for steal time.
Without the 25 slowest starters, the busiest member would have had 77% to 84% instead of 83% to 87%. Perfect knowledge gives 63% to 68%. A start is also
slow with an empty kernel cache, so it never causes a penalty.

Rejected on paper: to treat k spares as k random members, whose slowest has about the rank n / (k + 1). That is realistic, but never replaces 5% of slow hosts by as many healthy spares.

Part of the time in pauses, with three slow hosts that change after each burst; the mean and the maximum of ten simulations:

| Burst, s | 20 | 40 | 60 | 120 | 300 |
|---|---|---|---|---|---|
| Before | 0.4%; 1.5% | 2.2%; 3.1% | 2.6%; 3.1% | 5.5%; 6.1% | 4.8%; 6.2% |
| Now | 0; 0 | 0.5%; 0.8% | 2.6%; 3.1% | 4.8%; 5.4% | 4.9%; 6.2% |

The test had required 6% of one seed, which both policies exceed for a tenth of the seeds.

### The pause with a preload

58 one-core members, `marketplace` with 200 million rows on `grid`, 150 steps. Three members were replaced by force from step 80. The runs alternated, and have one digest.
The lost time is that from step 80 to the final commit, less the run's median step for each step. It includes that commit, and the faster steps of the run's second half.

| | From the stop to the next step, s | Longest step before the stop, s | Lost, s | Predicted pause, s |
|---|---|---|---|---|
| **A preload of the head** | 10.6; 16.8 | 1.1; 0.7 | 14; 23 | 26; 29 |
| Also the commit rounds of a join | 5.2; 4.4 | 6.1; 4.5 | 29; 20 | 26; 32 |

The rounds only move the pause into slow steps: the slowest host's core does the commit's work either way, and three more commits add their fixed cost. They were two changed lines in
`Preloader`, and were not kept. Without a preload, the stop had taken 31 to 43 s on 468 members.

### A spread of disk speeds

A simulated cluster with log-normal disk speeds (0.5) and 8 s of writing per minute on the median disk replaced healthy disks, 4.3 to 5.4 times slower, among 256 and 1,000 hosts.
The policy had counted all of a busy disk's time as lost, although commits run in the background. Below a tenfold slowdown, a disk now costs only the time for which its host's steps wait for commits.

## Details of the implementation in 0.5.0

### Detection

Each resource of each member is compared with the median member's, for the same work. The evidence is kept
across recoveries. While no step finishes, only disks are judged.

| Resource | Measurement | Suspect from |
|---|---|---|
| `cpu` | The workers' time in tasks, relative to their work, or the hypervisor's steal time | 1.45 times slower, while some CPU delays the steps by an eighth |
| `link` | The rate of up to 16 connections while they have unacknowledged data, and their retransmissions. Most connections from the host, or to it, must be slow. Those of a host with less than half the median's samples, or in an incomplete grid row, must also be busy that much longer | 3 times slower, or 6 times during a commit, a repair or a load |
| `disk` | The rate of commit writes, fsync included | 4 times slower |
| `input` | The time for which steps wait for the host's reader | 4 times longer |

A host is named if it is at least 2 times slower: after 4 s for a tenfold slowdown, and 8 s for a threefold one.
The job reacts no earlier than after 10 s, 14 s for a disk, 20 s for a CPU, and 60 s for a link that is less than
6 times slower.

### Reaction

A step waits for its slowest host. So the gain of replacing the slowest ones is predicted from the next slowest
member, or from the spares if those are slower. **Any number of named hosts leave together, once that gain is an eighth
of the step and they have cost as much time as the pause will.** Each such change in the last 10 minutes counts
the pause once more, so slowdowns that move between hosts cause few changes.

An agent that does not train times a fixed computation every 5 s, and allows for its steal time and CPU quota. At a launch,
hosts that take 1.45 times as long as the median become the spares, slowest first. Start more agents than `--max-hosts` to have some.

Training continues while the new plan is computed. The job then commits and changes its members. If a
slow link or disk delays that commit by more than a quarter of the uncommitted training time (at least
3 s), the job instead replays from the last commit, which counts as a recovery.

After 5 minutes a removed host is treated as healthy again. That time doubles whenever it is still slow.
A disk that had all but stopped, as in one long fsync, returns after a tenth of that time if it writes 4 MiB in 0.5 s.
Restart its agent to use a repaired host at once.

Hosts with fewer workers or slower cores get fewer micro-batches from the start, unless the planner
predicts that equal shares are faster because the links are the limit.

### Reaction times

On 8 virtual machines of 2 cores, a slow link, 20% packet loss, a disk at 1 MiB/s and a third of a CPU
were each named after 6 to 12 s, and the work moved after 20 to 35 s. That is one run of release 0.3.0.
The journal has its conditions and rates. `python -m benchmarks.planner.slow_hosts` lowers the
CPU quotas of some of 20 local hosts, and prints the reaction and the rates.
