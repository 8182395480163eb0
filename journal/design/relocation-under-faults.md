# Relocation while faults are frequent

## Problem

At 2 GB per host, on links of 150 MB/s with one fault a minute, `marketplace` kept 0.32 steps/s with
relocation and 0.71 without ([commit-interval.md](commit-interval.md)). A rollback reads relocated rows
from the other hosts' segments.

## Decision

Every generation compares its plan with the same shards without relocation, by the steps that each
finishes between two faults. The unit of cost is the time for one link to carry a host's committed
bytes. A fault costs 6 units, and 2 more with relocation. Both factors come from that one pair of runs,
which lost 43 and 54 s per fault, with an assumed unit of 6 to 7 s. Comparing only the extra pause with
the gain was rejected on paper: it breaks even at about one fault a minute, because it counts the gain
also for the time that is lost anyway.

Suspension takes effect in the recovery itself and adds a commit without rows. The return stops at a
commit, so it requires 3 times the break-even time, both between faults and until the end of the job.
It is evaluated whenever the estimated time between faults has grown by half. The inputs are the plan
and the generation record, so a new coordinator needs no other state.

The commit interval now uses the mean cost of the generation's last three commits.

## Measurements

`marketplace` with 3 million rows, 4 local hosts of 1 worker, batches of 1,024, links of 200 Mbit/s.
After 90 s a worker was killed every 50 s. One run each, at the same time, on a machine with a load
average of 40 to 60 on 32 cores. The rate is the progress from the first fault to the fifth.

| | Steps/s | Slowest rollback after each fault, s | Until the first step, s |
|---|---|---|---|
| Before | 0.16 | 5.5, 12.1, 3.6, 9.4, 12.6 | 8.1, 15.3, 6.7, 24.7 |
| Both changes | 0.18 | 6.0, 6.9, 7.6, 5.7, 6.2 | 8.5, 11.9, 10.6, 22.8 |

**Rollbacks after the first fell from a mean of 9.4 to 6.6 s, but the difference in the rate is within
the noise.** Both kept under 15% of the 1.3 steps/s before the faults. The changes were not measured
separately, nor at 2 GB per host, nor with lost hosts.

- Expecting the rollbacks of `plan.relocation = false` was wrong. The segments written with relocation
  stay until compaction retires them, and every rollback reads them over the link.
- A new generation knows no commit cost, so it commits after 6 steps. Such a commit of 73 MiB or more
  took 10 s or more to confirm, and 30 s with compaction. Little else was confirmed before the next fault.
- The first fault still replays the quiet interval: 43 and 37 steps.

With 300,000 rows and one fault, relocation was suspended in the recovery, where a step took 0.69 s
instead of 0.60, and resumed 120 s later. A review dropped it again when other load slowed the CPU.

## Failed runs

- At 500 Mbit/s with batches of 4,096 and a fault every 40 s, the job made no progress with or without
  relocation, at a load average of 60 to 70. Pauses were 8.1, 11.7, 23.8 and 26.7 s with it, and 5.6,
  6.9, 13.0 and 22.5 s without.
- Rewriting the shared segments in the first regular commit after a suspension was inconclusive: at a
  load average of 99, only 6 steps were committed before the first fault. It was not kept, since that
  commit could outlast the time between faults.

Next: measure that rewrite on a quiet machine; keep the commit cost across generations; let the commit
that restores redundancy save new steps.

## Removed

On 8 machines with 2 GB each, one fault suspended relocation for minutes, during which the rate was about a
third lower. The rollbacks that it should shorten [no longer cross the link](local-rollback.md), so the
suspension is deleted.
