# The automatic commit interval

**Problem.** Choose the shortest interval, from 10 s to 10 minutes, at which commits cost under 5% of
the training time. A commit runs in the background, so its duration says little about its cost.

| Measure of the cost | Judgement |
|---|---|
| The duration of the commit | Sending is spread over two thirds of the interval on purpose, so this would always ask for a longer one |
| The time in which steps waited for the commit | Exact, but it misses contention for the link and the cores. Kept as a lower bound |
| Commit bytes divided by the link speed | Overstates the cost when the link has gaps, and ignores cores and disks |
| **Steps during the commit against steps between it and the next** | Chosen. It includes every kind of contention on every host, because steps are synchronous |

These options were compared by reasoning, and only the last was built.

The difference of two means is noisy, and only its positive errors would count, so noise alone would
lengthen the interval. One standard error is therefore subtracted, and the target is 4%. The cost
grows with the interval, since more rows change, so the interval is iterated toward a fixed point: by
at most 3 times up or 0.75 times down per commit.

Two corrections came from the end of a job and from row relocation. A paced commit in flight delays
the final one, so none is requested in the last half interval, and pacing never exceeds the remaining
time. With relocation a snapshot follows its request by up to 45 steps, so the next request is made
earlier by the measured delay. Those steps count as part of the commit.

## Measurement

`benchmarks/throughput/commit_cost.py` on `marketplace`, 4 hosts at 5 Gbit/s, one run of 300 s: the intervals
were 10, 30, 32, 74, 56 and 85 s, and commits cost 5.07% of the training time. At the mean cost of
2.4 s per commit, the first three intervals lost 10% and the last three 3.4%; the costs of single
commits were not recorded. The interval follows a measurement by one commit, hence 30 and 32 s.

## Adding the fault rate

That policy had two faults. It ignored failures. And when a commit outlasted its interval there was no
idle step to compare with, so the estimate was 0.1 s and commits ran back to back: on separate machines
they took over a quarter of the rate (2.19 against 3.06 steps/s below).

| Change | Reason |
|---|---|
| A commit's own cost sets the time to the next, after at least 5 idle steps | No lag of one commit, and always a baseline. Host 0 decides alone |
| No standard error is subtracted | With few steps it hid the whole cost |
| After a fault, Young's interval `sqrt(2 * cost * time between faults)`, at least 4 s | The times of the last 8 recoveries are in the generation record, so they outlive the coordinator |
| Sending takes a fifth of the previous interval instead of two thirds | Until a commit is confirmed, a fault replays the whole interval before it |

Five hosts and a spare of 4 cores, tunnels of about 150 MB/s, `marketplace`, revision `5ff8591`. After
310 s came one fault a minute: a host killed and restarted, a worker killed, a host suspended for 20 s,
a worker, a host. One run each, on different machines, whose speeds differ. Rates are steps/s.

| Job and policy | Quiet rate | Quiet commit cost | All five faults | The last four |
|---|---|---|---|---|
| 2 million rows, release 0.2.0 | 2.19 | Always committing | 1.53 (70%) | 1.69 (77%) |
| The new policy | 3.06 | 4.2% | The first hit the spare | 2.13 (70%) |
| Without the fault rate | 3.06 | 5.1% | 0.82 (27%) | 0.86 (28%) |
| Sending for two thirds | 2.92 | 4.2% | 1.06 (36%) | 1.48 (51%) |
| 20 million rows (2 GB per host), the new policy | 3.21 | 6.4% | -0.56 | 0.32 (10%) |
| No relocation, six members | 2.55 | 4.8% | -0.06 | 0.71 (28%) |
| No relocation, with a spare; one link was slow | 1.17 | 24% | 0.45 | 0.81 |

The old policy, on an earlier revision with 20 million rows, committed back to back at 2.29 steps/s and
kept 0.99 (43%) over four faults in 311 s.

**The target of 75% is missed, and at 2 GB per host the new policy is worse under these faults than
the old one.** Both changes gain by themselves, and the quiet rate rose by 40%. But a commit of that job
costs 5 to 8 s of a saturated link, so 5% means an interval of 140 to 210 s, and the first fault replayed
about 90 s. The rest goes to [pauses](recovery-time.md) of 6 to 35 s, and to the commit that restores
redundancy after a host's loss, which rewrites all rows and saves no new step. Commits of 4 s every 20 s
already lose 20% and replay 10 s per fault, so no interval reaches 75% on these links.

On one machine at 5 Gbit/s with a fixed interval of 30 s, sending for a fifth gave 29,900 committed
samples/s and for two thirds 30,100. The reference was run for the first 63 of the 129 committed steps
of the table's jobs other than 0.2.0, and all digests were equal.

The estimate is noisy: consecutive commits of one job read 0.1 to 2.6 s, and intervals 10 to 60 s.
[relocation-under-faults.md](relocation-under-faults.md) smooths it and suspends relocation.
[piece-repair.md](piece-repair.md) repairs only the lost pieces.

## Not overreacting

The policy above assumed a fault every 30 s after a single one, counted every recovery, and began each
generation without a cost. It now keeps the cost and the interval in each host's memory, and the
coordinator passes on the newest copy. That needs no stored field, and a whole restart simply measures
again. A fault counts only if it lost steps. After `n` faults the prior is `300 s / n`.
[Pacing](commit-pacing.md) was removed at that time.

**The runs do not show a gain under frequent faults.** `marketplace` on 8 machines of 2 cores with 2 GB
each: a host restarts, and 130 s later another is destroyed. The new policy had a prior of 600 s, and the
old one was restored by a switch in the same revision. Four of the six other runs had another change
switched off, which moves a loss by about 10 s.

| Policy | Commits between the two faults | Seconds lost to the second fault |
|---|---|---|
| Old | 5, 4 | 85, 115 |
| New | 1, 1, 1, 0, 0, 0 | 79, 63, 180, 187, 206, 221 |

The old policy's commits cost 25% of the time, at intervals of 14 to 25 s. The cost grows almost in
proportion to the interval up to 50 s (3.5 s after 42 steps, 6.1 s after 76), which Young's formula
ignores. With a prior of 600 s, the first commit took 125 s or more from the fault in five runs. Three lost
everything since the recovery, and waited longer for the absent host because more was at stake.

One spacing of faults decides such a comparison, so the prior was also simulated: a cost of 7 s,
confirmation after 16 s, a pause of 22 s, 300 sequences with gaps of 0.5 to 1.5 times the mean.

| Seconds lost per fault | Old | 150 s | 300 s | 600 s | 1,200 s |
|---|---|---|---|---|---|
| One fault in an hour | 165 | 146 | 132 | 118 | 111 |
| Every 450 s | 108 | 98 | 96 | 95 | 98 |
| Every 150 s | 73 | 73 | 74 | 77 | 81 |
| Every 60 s | 57 | 60 | 60 | 62 | 64 |

The prior became 300 s, which was not measured by itself. No prior brings a fault that loses steps near
the 37 s that 75% of the rate allows at one fault per 150 s. The first one replays up to a whole quiet
interval, which is 25 times the cost of a commit.

A 20 s suspension among the idle steps once made a commit of 19 s appear to cost 0.2 s. Both means then omitted
their longest step. That hid the cost of a commit that spans two steps. On 25 one-core hosts with steps of
0.38 s, 24 commits cost 1.08 s each and were estimated at 0.09 s, so they came every 10 s and took a tenth of
the time. The longest busy step is now omitted only above 10 idle steps. That run was not repeated.

## Repairs that save steps

A repair used to start before the first step. It now follows three times the cost of a commit, at most
30 s. In the same runs, it was confirmed 27 and 28 s after training resumed when it started at once,
and saved 1 step. Deferred, it was confirmed after 63 s and saved 48 steps. The computed gain is small:
the delay divided by the interval, times one commit's cost, or about 2 s. It also postpones a join,
and redundancy is incomplete for about twice as long.

Deferring the commit of a new plan as well was a mistake. After a join it wrote 17 s of changes at nearly
the cost of a periodic commit, while an immediate one writes only the slot maps. Such a commit no
longer compacts.

With at most ten hosts every file loses a piece, so that repair rewrote all rows.
[piece-repair.md](piece-repair.md) replaces it.

## The changed bytes

The interval followed the mean cost of the last three commits. After a first commit of all rows it stayed long, although
later ones had a tenth of the bytes. A commit is now due when the cost predicted for the rows that have changed is 5% of the time since
the last one. That was 4%, and at least 10 s instead of 6. The new values cost at most 2% more time.

`benchmarks.multihost.trained_workload` with 1 GB per host, of which 84 MB change; 4 hosts of one worker at 5 Gbit/s, 1,000 steps. One run each,
with equal digests. Other processes slowed the steps of the second by 30%, so their rates cannot be compared.

| Policy | Commits | Intervals after the first commit, s | Mean age of the reported commit, s |
|---|---|---|---|
| The last costs | 2 | None before the end, 55 s later | 24.5 |
| The changed bytes | 7 | 15, 10, 11, 13, 11, 17 | 9.3 |

The first version divided the total cost of four commits by their total bytes. The large first commit then predicted 0.24 s for
commits that cost 0.4 to 0.8, and they came every 6 s. A fit with a fixed part needs sizes that differ, and was not tried. Each commit is now
scaled to the present size, and weighted by the square of the smaller size over the larger.

## After local snapshots

With [local snapshots](local-snapshots.md), only a lost disk replays a commit's interval. Other faults still
suggest that one may follow, so they count a third. A commit's cost grows with about the square root of its
interval (3.1 s after 10 s, 6.4 after 40, 8.9 after 85). The optimum is then `sqrt(cost * time between faults)`,
without Young's factor of 2.

A simulation drew six kinds of fault, one of them a destroyed host, with gaps of 0.5 to 1.5 times the mean.

| Seconds lost per fault | One in an hour | Every 450 s | Every 150 s | Every 60 s |
|---|---|---|---|---|
| Young, prior 300 s, other faults do not count | 52 | 47 | 41 | 30 |
| They count a third | 55 | 48 | 39 | 29 |
| They count fully | 80 | 53 | 38 | 29 |
| A third, without the factor of 2 | 82 | 53 | 38 | 29 |
| **The same with a prior of 600 s** | 71 | 51 | 39 | 29 |

**The mean is flat, and the chosen row is not the best under rare faults:** it loses 16 s more in an hour than the
second. It was chosen because it shortens the longest replay under repeated faults, and that favors the
schedule of `run_faults`, whose host is destroyed 120 s after the previous recovery. With the second row, that
fault came just before a commit, replayed 366 steps and cost 173 s. With the last, it came 9 s after one was
confirmed, replayed 58 steps and cost 54 s. Those are the two extremes, with one run each. The runs kept 63% and
82% of their quiet rates.

## Details of the implementation in 0.5.0

### Commit interval

By default a commit begins once its predicted cost is 5% of the time since the previous one, which is 6 s to 10 minutes.
The prediction is the size of the changed rows times the cost per byte of the last four commits, measured by comparing
the steps during each with at least five after it. The first commit begins after 10 s.

A periodic commit is paced to slow each step by about 15%, so it lasts a third of an automatic interval, and at most
half of a fixed one. A lost host meanwhile replays the steps since the commit before it. It runs at full speed
when training waits, stops or pauses, while redundancy is degraded, and for 10 minutes after a fault.

For an hour after a fault, the interval is at most `sqrt(cost * time between faults)`, down to 3 s.
One fault sets that time to 10 minutes plus its age, and further ones move it toward their measured
spacing. A fault that needs no rollback to the commit counts a third.

`commit.interval_seconds` or `commit.interval_steps` fixes the interval. No commit starts in the last
half of an automatic interval, or the last tenth of `interval_seconds`, before the final step, because
it would only delay the final commit.

Local snapshots are measured in the same way. Without faults they are
at least 20 s apart, and cost 1.8% of the training time, so a job may take none
between two commits. After any fault they are at most `sqrt(2 * cost * time between faults)` apart, down to 5 s.
`commit.local_snapshot_seconds` fixes their interval.
