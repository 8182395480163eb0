# A late host kept its work on 3 hosts, and does on small grids

**Found by** an independent model-run test of unreleased code: a link that was 14 times slower moved no micro-batch on 3 hosts, and all delays were 0 on a grid of 4.

## Three hosts

**Cause.** A host subtracts its median peer's arrival time. Of two peers that is the later one, so the late host had a delay of 0, and the others half of its lateness, negated.
0.5.0 compared the latest host with the earliest. The single reduction compares it with the median host, and that half stayed within the tolerance of 0.28.

**Fix.** On 3 hosts, the earlier peer is the reference.

Links of 40 Mbit/s, 8 micro-batches per host, no relocation, on a loaded machine. Each cell has the slow host's mean of extra micro-batches, in one or two runs:

| The slow link | 0.5.0 | Before | After |
|---|---|---|---|
| 40 Mbit/s | 0 | 0 | 0 |
| 20 Mbit/s | 0 | 0 | -2.8 and -4; returned within 40 s of its recovery |
| 3 Mbit/s | -1.6 | 0 | -4, until the coordinator changed the plan |

With equal links of 20 Mbit/s and relocation, two simultaneous runs took 375, 356, 385 and 385 steps per 15 s before, and 370, 353, 387 and 379 after.

**Test.** `tests/training/test_measured_delays.py`.

## Grids of up to 9 hosts: open

A phase's first hop has one or two sources there. With one, the delay is always 0, as it is in 0.5.0. With two, the late host and the hosts outside its row and column all have 0.

| Option | Result on 9 hosts with links of 15 Mbit/s |
|---|---|
| The earlier of two peers, as on 3 hosts | A host at 7 Mbit/s gave up 6 micro-batches. But a host with an equal link gave up 1 or 2 for over a minute, so it was not kept |
| A host's own sending time as the reference | Not built: the engine does not record it |

The planner chooses the grid for dozens of hosts or more, where each phase has at least three sources.
