# The rate under faults, with all parts together

## Problem

Release 0.3.0 handled every fault as the loss of a machine. The goal was to keep 75% of the quiet rate
under six faults 150 s apart, and 55% under one fault a minute with a spare. **The medians of three runs are
75.2% and 47%: the first is met with no margin, and the second is missed.** The first version kept 50% and 36%.

## Method

`benchmarks/multihost/run_faults.py`, with `marketplace` (seed 71, 28 million rows, 64 files, batches of
4,096) on 8 virtual machines of 2 cores. Each machine applies the faults to itself. Its power loss empties
the page cache but loses no write, and its destroyed host drops all TCP packets. Every commit of the
runs of 0.4.0 below has the digest of 0.3.0's reference.

```sh
shardembed generate marketplace clicks --seed 71 --rows 28000000 --files 64 --batch-size 4096
python -m benchmarks.multihost.run_faults clicks/job.toml --addresses ALL --address OWN \
    --state-directory /data --result-directory results \
    -- --job-id faults --etcd http://etcd:2379 --workers 2 --min-hosts 8 --max-hosts 8 \
    --set training.portable_arithmetic=true --set training.epochs=100000
python -m benchmarks.multihost.fault_report */results/events.jsonl
```

## The first version

Seconds lost per fault, at the run's own quiet rate. Each letter is one group of machines.

| Revision | Group | Quiet steps/s | Under faults | Kept | Worker | Power | SIGTERM | Suspension | Coordinator | Destroyed |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | A | 2.82 | 0.46 | 16% | 229 | 94 | 79 | 135 | 120 | 96 |
| 0.3.0 | B | 2.56 | 0.82 | 32% | 194 | 98 | 80 | 120 | 96 | 25 |
| 0.3.0 | C | 2.76 | 0.58 | 21% | 188 | 119 | 67 | 121 | 87 | 129 |
| `0e523b4`: commit on failure, slot maps, repaired plans | A | 2.67 | 1.26 | 47% | 1 | 173 | 48 | 38 | 120 | 93 |
| `870bbbb`: waits for hosts, unpaced commits | A | 3.32 | 1.32 | 40% | 7 | 170 | 30 | 44 | 50 | 240 |
| `15b4d45`: a prior of 300 s | A | 2.79 | 1.51 | 54% | 12 | 165 | 30 | 15 | 83 | 99 |
| **`7a2fd34`** | A | 2.93 | **1.46** | **50%** | 5 | 172 | 44 | 28 | 99 | 104 |
| **`7a2fd34`** | D | Invalid | **1.46** | | | | | | | |
| **`7a2fd34`** | E | Invalid | **1.54** | | | | | | | |

- Groups D and E began to train late. Their quiet periods were 109 and 57 s and included a plan change, so
  the report prints 69% and 88%, with negative losses. Those shares mean nothing.
- In B and E the host that was destroyed had already been removed for a slow link, soon after its restart.
  Whether that link was slow is not known.
- At `870bbbb` the job waited 60 s for the destroyed host, and then left out a healthy one.
  [returning-hosts.md](returning-hosts.md) has both fixes. At `15b4d45` the machines' schedules were up to
  30 s apart, and two coordinators were killed.
- An earlier run of 0.3.0 on A kept 32%, but its coordinator fault did not fire.

With one fault a minute and a spare, `7a2fd34` made 0.99 steps/s against 2.75, in one run of 15 faults.
Each kind came three times: a worker cost 9 to 13 s, a power loss 61 to 71, SIGTERM 20 to 37, a suspension
11 to 26, and a destroyed host 63 to 79.

### What remained

The three faults that leave all memory intact cost 77 s together, against 376 to 443 s in 0.3.0. The three
that lose a host's memory cost 375 s, more than 0.3.0's 219 to 335, and about 260 s of that is replay. The power
loss got worse: 0.3.0 was already committing often after the killed worker, while 0.4.0 does not count that
fault and replays a whole quiet interval.

75% allows 225 s for all six. That needs less replay, not shorter pauses.
[commit-interval.md](commit-interval.md) describes the idea that became local snapshots.

## With local snapshots

Revision `e57a850` adds [local snapshots](local-snapshots.md), [the repair by copies](piece-repair.md),
[the finished step](killed-workers.md) and [shorter joins](planned-changes.md). All seven runs below ran at
once, each on machines of its own. The quiet periods were 370, 410 and 450 s, so that the faults met different
phases of the commit interval. The quiet rate after the first epoch was within 3% of that of the whole period.

| Run | Quiet steps/s | Under faults | Kept | Worker | Power | SIGTERM | Suspension | Coordinator | Destroyed |
|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 2.71 | 0.24 | 9% | 242 | 144 | 111 | 83 | 147 | 94 |
| 1 | 2.82 | 2.12 | **75.2%** | 4 | 72 | 23 | 17 | 42 | 66 |
| 2 | 3.05 | 1.68 | 55.1% | 12 | 88 | 47 | 38 | 68 | 150 |
| 3 | 2.95 | 2.27 | 76.7% | 0 | 44 | 25 | 25 | 48 | 67 |

That run of 0.3.0 also removed a host for a slow link, and is its worst. Against the median of its four runs,
0.52 steps/s, the rate is 4.1 times as high.

**The median depends on luck.** In runs 1 and 3 the host was destroyed 4 and 6 s after a commit had been
confirmed, and replayed 36 and 42 steps. In run 2 it replayed 300. With a replay of 170 steps, half way between
those, runs 1 and 3 would keep about 70% (computed). Two earlier single runs kept 63% and 82% for the same reason.

| One fault a minute, with a spare | Quiet steps/s | Kept | Worker | Power | SIGTERM | Suspension | Destroyed |
|---|---|---|---|---|---|---|---|
| 1 | 2.68 | **46.6%** | 8, 17, 18 | 30, 32, 27 | 21, 16, 24 | 26, 24, 25 | 94, 58, 60 |
| 2 | 2.87 | 47.8% | 15, 20, 25 | 31, 37, 35 | 26, 23, 21 | 28, 30, 28 | 36, 56, 58 |
| 3 | 2.82 | 43.1% | 10, 7, 28 | 30, 32, 41 | 29, 19, 26 | 27, 31, 27 | 94, 59, 54 |

55% allows 135 s for five faults, and they take about 160. Replay is now a small part of that, except for a
destroyed host. The pauses in run 2 were:

| Fault | Pause, s | Its largest part | Not built |
|---|---|---|---|
| Worker | 17 to 23 | The commit of the live state, which P5 requires before training resumes | A replacement worker that continues the generation would need no commit |
| Power | 22 to 30 | 8 to 12 s until the agent is ready, then the load and the commit | A load by the survivors during that wait |
| SIGTERM | 12 to 15, after the commit | 8 to 9 s before the restore begins | A preload of the spare during the commit |
| Destroyed | 8 to 10, after 11 to 15 of waiting | The wait, and a replay of 27 to 89 steps | A restore during the wait |

This revision could also restart without a joining host after the stop for its join, because heartbeats still
reported the snapshots that the stop's commit had replaced. A join is now deferred only after a member's restart.
The runs were not repeated with that fix.

## Release 0.5.0

Single runs of the [recovery benchmark](../../docs/fault-testing.md#recovery-time), with a spare:

| Faults | Rate kept | Target | Steps/s under faults; of 0.4.1 |
|---|---|---|---|
| 59 s apart: `destroy agent` alternately, ten in all | **61%** | 65% | 3.03; 2.92, which is 70% of its lower quiet rate |
| 60 s apart: `agent destroy suspend sigterm worker agent destroy` | 73% to 77% | 65% | |
| 150 s apart: `destroy suspend agent` | 84% to 89% | 85% | |

The last two rows are of the earlier revision `61bafb7`, and their ranges are the uncertainty of its quiet rate.
Destroyed hosts limit all three. `benchmarks.multihost.run_faults` applies such schedules to separate machines, where this release's
rate was not measured.
