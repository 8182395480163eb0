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
