# The rate under faults, with all parts together

## Problem

Release 0.3.0 handled every fault as the loss of a machine. The goal was to keep 75% of the quiet rate
under six faults 150 s apart, and 55% under one fault a minute with a spare. **Both are missed: 50% and
36%.** The rate under the six faults is 2.5 times 0.3.0's.

## Method

`benchmarks/multihost/run_faults.py`, with `marketplace` (seed 71, 28 million rows, 64 files, batches of
4,096) on 8 virtual machines of 2 cores. Each machine applies the faults to itself. Its power loss empties
the page cache but loses no write, and its destroyed host drops all TCP packets. Every commit of the
runs of 0.4.0 below has the digest of 0.3.0's reference.

## Runs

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

## What remains

The three faults that leave all memory intact cost 77 s together, against 376 to 443 s in 0.3.0. The three
that lose a host's memory cost 375 s, more than 0.3.0's 219 to 335, and about 260 s of that is replay. The power
loss got worse: 0.3.0 was already committing often after the killed worker, while 0.4.0 does not count that
fault and replays a whole quiet interval.

75% allows 225 s for all six. That needs less replay, not shorter pauses.
[commit-interval.md](commit-interval.md) describes commits to the local disk only, which would cover the
two restarts. They are not built.
