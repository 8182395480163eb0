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

**Its own gain is not shown.** Equal runs varied more than that. On 64 hosts one micro-batch moved in one
run, and six in a run with several slow machines.
It is for a host that shared rows cannot relieve, as in a run in which one machine stretched the step from
188 to 325 ms. With one of 16 links at half its rate, that host had avoided all shared rows after 18 steps
and given up two micro-batches after 24. The coordinator then removed it, as it does in 0.3.0.

The limits, half and five quarters of the planned count, bound the buffers and leave a very slow host
visible to the coordinator.

## Next

The two slowest of 64 hosts still had delays of 0.1 to 0.3 with all shared rows gone, below the gap for a
micro-batch. Smaller micro-batches, or a measured effect per host, would move more. If all hosts were
equally busy at the median stream rate, the step would take about 175 ms instead of 270.
