# Pacing of commits

**Problem.** A commit's stripes were spread over a fifth of the previous interval, and its sweep got a
tenth of the cores, so that no single step paid for it. Until a commit is confirmed, a fault replays the
whole interval before it: at an interval of 200 s, pacing added 40 s to that risk. A simulation also
assumed that a background commit gets only 20% of a full link, and proposed sending it ahead of training.

## Options and measurements

One job alternated between three modes, commit by commit, at a fixed interval of 40 or 50 s. The cost is
the training time that the commit took away. All runs are `marketplace` on release 0.3.0's commit code.

| Mode | Hosts and links | Cost of each commit, s | Until confirmed, s | Longest step, s |
|---|---|---|---|---|
| Paced over 24 s | 8 machines, 105 MB/s | 9.2, 11.7 | 25, 27 | 0.75, 1.0 |
| Full speed | | 8.6 | 19 | 1.1 |
| Training waits | | 11.1, 9.9 | 12, 11 | The whole commit |
| Paced over 24 s | 4 on one machine, 5 Gbit/s | 2.7, 1.9, 2.9, 2.6 | 23 | 0.22 to 0.28 |
| Full speed | | 1.6, 1.5, 1.5, 2.1 | 3.6 to 4.2 | 0.33 to 0.37 |
| Training waits | | 2.3, 2.6, 2.4, 2.2 | 2.3 to 2.7 | The whole commit |
| Paced over 24 s | The same, 25 Gbit/s | 3.0, 0.0, 1.9 | 23 | 0.20 to 0.27 |
| Full speed | | 1.3, 1.1, 0.9 | 3.1 to 3.5 | 0.29 to 0.35 |
| Training waits | | 2.3, 2.5, 2.4 | 2.4 to 2.6 | The whole commit |

The 8 machines had 2 cores and 2 GB of shards each, steps of 0.31 s, and commits that sent 1.0 to 1.4 GB
per host. The single machine had 8 cores, 6 million rows and steps of 0.13 to 0.14 s. The cost of a paced
commit is noisy, since it is a small difference over many steps.

- **The assumed 20% was wrong.** A commit at full speed got about 50 MB/s of 105, as expected of 7
  connections that compete with 7. Priority over training therefore gains much less than simulated.
- **Pacing bought nothing but a shorter longest step.** Where the link has gaps it even cost more,
  probably because a slow sweep makes training copy more rows first.
- Letting training wait is the upper bound of any priority. It confirms 7 s sooner on the full link, and
  costs 1 to 2 s more per commit. That pays only with fewer than about four commits per fault.

**First decision,** [since reversed](#pacing-by-the-measured-cost): every commit runs at full speed in the background, and the rate limit and the CPU limit are
deleted. In the run on 8 machines, the straggler test blamed one link during a commit at full speed. It
now needs a larger difference while a commit runs ([stragglers.md](stragglers.md)).

## Low priority

On 16 separate hosts the exchange leaves most links idle for a quarter of a step
([lookahead.md](lookahead.md#paired-comparisons) has the conditions). One run of 384 steps committed without
a pause, about 700 MB per host each time, and changed the way it sent stripes every 5 steps. All calls had
1 MiB. The cost includes the sweep, and the rate includes the times at which no stripe was ready.

| Stripes are sent | Step, ms | MB/s per host | Added ms per MB |
|---|---|---|---|
| Not at all | 195 | 0 | |
| At full speed (kept) | 262 | 77 | 3.3 ± 0.4 |
| With `SO_PRIORITY` and the DSCP class CS1 | 265 | 79 | 3.4 ± 0.4 |
| With send buffers of 128 kB, so that a queue on the path slows them | 218 | 45 | 2.3 ± 0.7 |
| While the exchange has under 1 MB unacknowledged, or after 30 ms | 226 | 46 | 2.9 ± 0.6 |
| Between the end of the host's model and the last summary | 210 | 34 | 2.0 ± 1.2 |

Streams take 3.0 ms per MB on the median host. No option is clearly cheaper, and the three that may be
send at half the rate. At best they save 1 s of a commit's 2.6 s and confirm it 7 to 13 s later, so **none
was kept**. The step waits for the host whose link has no gap. A socket's priority acts only in a queue of
the kernel or of a switch, and here the queue is in the tunnel. It was not measured on physical links.

A first run changed the mode with each commit, at an interval of 48 steps. The last option did not finish
within that. Training then waited for the commit, and the commit for a gap in a step, for 41 s. Any such
gate must open while training waits.

## The 99th percentile

The target is 1.3 times the median step. `marketplace` with 4 million rows, on 4 hosts of 1 worker at 1 Gbit/s, on a busy
machine. The median step between commits took 128 to 131 ms, and its own 99th percentile was 1.30 to 1.37 times that.

| Mode | Steps during a commit, over 128 ms | 99th percentile over the run's median | Cost, s | Until confirmed, s |
|---|---|---|---|---|
| Full speed, two runs | 1.7 to 2.2. The sweep shares the only core, and made one step take 2 to 11 times as long | 2.1, 2.5 | 3.2 to 3.5 | 6.2 to 7.2 |
| Stripes at 24 MB/s, and a third of a core for the sweep; one run | 0.9 to 1.9, on average 1.3 | 1.5 | About 4 | 17.8 |

The limit is the link: a commit's connections get half of it, so a step that the link bounds takes twice as long. No step waited
for the snapshot buffer or for its lock. Pacing moves the cost to more steps, adds 11 s to the mean replay of a fault, and still
missed the target, so commits stayed unpaced.

## Pacing by the measured cost

On 58 one-core machines, a commit at full speed made one step of 0.57 s last 6 to 9.5 s. A periodic commit now lasts its
[predicted cost](commit-interval.md#the-changed-bytes) divided by 15%. If it fits the gaps of the steps, its measured cost falls
and the next one is faster, so no gap has to be detected.

| Question | Options | Choice |
|---|---|---|
| The rate | Feedback from each step: its noise of 10% is as large as the signal, and an unrelated slowdown would starve the commit. A share of the exchange's bytes: too slow on a fast link. The predicted cost | The last. The link's rate and the worker count predict the first commit |
| The sweep | The stripes' rate: on a slow link the buffer would fill. Its own | 7.5% of the workers' cores, and full speed once an update waits or the copies exceed the populated part of the buffer |
| The end of the pace | A call at each place that can wait. A lease | A lease of three steps that each step renews, and an immediate end before the next snapshot, a stop or a join |
| After a fault | Pace, or not | Not for 10 minutes, nor for a repair, since replay and redundancy then matter more |
| The size of a call | 4 MiB per stripe is a whole step of a 1 Gbit/s link. 18% of a step's bytes on average: about 1.0 s of the agent's CPU per commit. 40% | 40%: 0.7 to 0.8 s, measured together with the [buffer reuse](commit-pipeline.md#the-cost-of-small-commits) |

Only the chosen options were built, except in the last row. The job of the previous section, 750 steps, alternating, on 4 cores of a busy
machine. Each pair has its own seed and equal digests. The age is the mean time since the step of the last reported commit, which a
lost host replays. The second age includes local snapshots.

| Run | Samples/s | p99 over p50 | Steps during a commit, over the others | Age, s | With snapshots |
|---|---|---|---|---|---|
| Full speed, 4% | 7,109 | 2.05 | 1.87 | 26 | 11 |
| Paced, 5% | 7,133 | 1.41 | 1.17 | 33 | 17 |
| Full speed | 7,060 | 2.14 | 1.87 | 26 | 11 |
| Paced | 6,875 | 1.54 | 1.12 | 34 | 17 |
| Full speed, other processes on its cores | 4,308 | 4.24 | 1.71 | 28 | 21 |
| Paced, the same | 4,730 | 5.81 | 2.14 | 22 | 12 |

An earlier paced run, with smaller calls, had 1.30. Between commits, p99 over p50 was already 1.20, 1.26 and 1.66 in the three undisturbed
paced runs, so **1.3 was met once and is not established**. **Pacing adds a quarter to the replay of the first fault after a quiet period,**
and no local snapshot begins meanwhile. The two steps around a snapshot still take 1.2 to 2.4 times the median: the pipeline drains,
the replicas are verified, and the rows are sorted. With fewer than 200 steps between snapshots, they set the 99th percentile.

## Long steps on separate machines

| Cause | Evidence | Change |
|---|---|---|
| A sweep ended within one step | On 468 one-core hosts with steps of 0.9 s, a snapshot of 76 MB took 0.24 s on the median host and 0.8 s on the slowest. Half a step of credit covered nearly all of it. The steps after snapshots took 2 to 3 s | A sweep lasts six steps, but at most eight times its usual time. Nothing changes with short steps |
| The measured cost was too low | On 58 hosts, a commit of 86 MB appeared to cost 0.8 s, since the steps varied more than that. The next, of 255 MB, cost 5.4 s | A paced commit takes at most 30% of the link or the cores |
| The lease expired within a slow step | That commit then sent 45 MB/s, and the step took 5.3 s instead of 0.6 | The lease lasts ten steps |

Charging the sweep its measured CPU time was rejected on paper: it would also delay the snapshots of jobs with short steps. On 58 hosts, the longest step before step 78 was
5.3 and 1.2 s without the first change, and 0.9 and 1.5 s with it, at medians of 0.55 to 0.62. **That does not establish its gain**: there, steps vary by a factor of 3 without any commit.
The other two changes have no measurement of their own. [The runs on 500 machines](scaling.md#500-machines-again) have all three.

On 4 hosts of 4 workers at 5 Gbit/s, with 6 million rows and a commit every 20 s, one run of 600 steps had 1.46. The median step between
commits took 81 ms, and their own 99th percentile was about 1.27 times that. The two commits of 0.54 GB per host lasted 9 and 6 s, the second
because the run was about to end, and their steps took 1.26 and 1.37 times the median. A snapshot paused training for only 16 ms.

Each commit cost 1.7 to 2 s of training, of which the link explains 1.3, so only a slower pace lowers those steps. By these figures, 15% gives
about 1.33 at an interval of 60 s. 10% would give about 1.3, and confirm each commit 7 s later, which a lost host replays. It was not chosen.
Predicting the first commit's cost as the sum of the link's and the CPU's time was not chosen either: it fits this run better (1.65 s against 1.3),
but predicts 2.1 s for a commit on one-core hosts that cost 1.3.

## A commit that outlasts its interval

At full size with `interval_steps = 40`, the slowest steps waited 1.1 s for the previous commit. The model has 6 hosts at 500 Mbit/s, of which a random one has 40% for 3 s at a time:
`marketplace` with 16 million rows, 96 steps, and a commit with three copies every 24. Commits are 40% of its bytes, as at full size. The runs alternated, with equal digests.

| Option | Committed samples/s | Longest step, s |
|---|---|---|
| Paced over half of the interval | 1,564; 1,587 | 2.9; 2.9 |
| Each step raises the rate, so that a delayed commit still ends then | 1,559; 1,592 | 2.3; 2.5 |
| The same over 80% of the interval | 1,498; 1,549 | 2.6; 2.5 |
| The same, and a host that is late by a fifth of a step sends at a quarter of its rate | 1,463; 1,414 | 2.7; 2.9 |
| Paced over half, in later runs | 1,594; 1,596; 1,587 | 2.8; 2.9; 2.7 |
| **Steps wait while the unsent bytes are above a line** | 1,580; 1,562; 1,592 | 2.3; 2.2; 1.8 |

**Holding back a late host's commit lost 7%.** The interval has no slack in which it could catch up, and the stripes that it receives do not pause. An automatic interval
has slack, and was not tried. The chosen line falls from all bytes after a quarter of the interval to none two steps before its end. A step waits for it for at most 75% of a step's time.

That moves time between steps and gains no throughput: it cost 0 to 2%. **The longest step is still five times the median of 0.39 s.** The line counts bytes when they enter the
send window, which holds about a third of this model's files, and a host cannot see that it is a slow receiver. Only overlapping commits would remove the wait. They need a second unconfirmed sequence in
the tracker, in compaction and in the protocol, and were not built.

## Fewer bytes

A commit that training waits for runs at the speed of the link, so only fewer bytes would shorten it.
Neither option was built then. [commit-bytes.md](commit-bytes.md) has since built the second.

| Option | Computed gain | Why not |
|---|---|---|
| Allow three times the live rows on disk instead of two | Compaction adds 10% to the changed rows instead of 28% if 35% of the rows change per interval, 3% instead of 17% at 65%, and 1% instead of 3% at 85% (simulated with a power law of exponent 0.9) | A third more disk space. A replacement host, a hand-over and an export would move up to half as much again |
| Store the difference from the seeded value | About 4% ([commit-files.md](commit-files.md)) | Nothing after a warm start |
