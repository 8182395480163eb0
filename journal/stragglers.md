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

The price: nine equally slow hosts hide each other. The [review](plan-changes.md) still gives slow links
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
