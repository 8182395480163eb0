# Launch and recovery times of 1,000 hosts

**Problem.** On 256 one-core machines a launch took 42 s and a power loss of a tenth 38 s. The limits on
1,000 are 45 and 40 s, and only one run of that size was affordable. [control-plane.md](control-plane.md)
has the earlier work.

## Where the time went

| Part of the launch | 256 hosts, s | Grows with the hosts | Change |
|---|---|---|---|
| Until the last worker starts | 15.6, median 9.1 | As the slowest of n | Cache keys: 0.52 s to 0.03 s of CPU in the template, and most of that again in the agent |
| Probe | 4.3 | Yes | It runs while the workers start |
| Measurements and search | 10.3 | The slowest host, and the search: 1.2 s for 254 hosts, 2.4 to 3.5 s for 996 | Above 128 hosts, 16 are measured |
| Restore | 9.0, median load 2.0 | As the slowest of n | Prefaulted pages |
| First step | 4.2 | 5 s on 996 hosts | None |

Listing and statistics overlap the workers' start. Of that start, 30% is `import torch`. With SciPy
installed, Numba imports it in every process, which took 7% of the samples. The project does not need
SciPy, so the benchmarks use an environment without it.

On 21 hosts the link probe read 44 to 46 MB/s and 0.30 to 0.32 ms per message. On 64 it had read 43 to
48 MB/s and 0.27 to 0.36 ms, so a small sample suffices.

## Page faults

These machines back a page at its first access, 60 ms per 16 MiB against 2 ms, and take free pages back
within about 30 s. The earlier design touched memory only during planning, and freed it before the restore.
A restarted host therefore got none, and loaded for up to 12.7 s.

| Option | Outcome |
|---|---|
| Fault in one block while the host waits, and cut the first shards from it | Chosen. The median load of a launch was 1.9 to 2.8 s, but the slowest host has no idle time and still took 2.5 to 8.0 s |
| Begin at the agent's start | Chosen for an agent with commits on its disk. After a process had freed 3.2 GB, faulting in 3.1 GB took 9.3 to 11.2 s if the shards' 2.2 GB came last, after a wait of 14 s, and 3.6 to 6.6 s if they came first, after 3.5 s (3 machines, twice each) |
| The same at a first launch | Rejected on paper: the slowest host would fault before the planning instead of during it. [Adopted later](time-to-first-step.md), for hosts with several cores and 16 GB |
| Begin early only while chunks are fast | Rejected by that measurement: the slow chunks come first |
| A thread with `SCHED_IDLE` | Not built: it could be starved while it holds the GIL |

## Probes

After one new broken link, more than 256 hosts probed all pairs: 500,000 first packets through tunnels.
They now probe the grid, and again the grid that remains after each exclusion.

The simulation's broken links had been random pairs, which a grid rarely uses. With links between
neighbors and 100 restarts, 1,000 agents spent 27 s in four probes before planning. Each probe found the
same pairs again with two full timeouts of 5.6 s, because only an exclusion recorded them. Every probe now
does, and a second ping has 1.5 s. That left 19 s, most of it while real hosts would still be starting.

Pairs with a dead agent used to count as broken. With the short timeout, they could have excluded restarted
hosts that were busy with their start.

## The job did not fit

3.8 billion rows lacked 50 GiB on 996 hosts of 4 GiB with the default snapshot buffer, and 33 GiB in 0.3.0.
A plan now lowers the buffer to 1/8 or 1/16 if it must. A repair does so before a search may move every
shard. The buffer does not grow again, except when lost hosts return to their earlier plan. What the smaller
buffer costs in a long single pass was not measured.

A job that just fits with the default buffer has no memory for column blocks. For 1.75 billion rows on 488 hosts of 3.4 GiB with
100 MB/s, the predicted step is 350 ms with 1/4, 309 with 1/8 and 313 with 1/16. If a plan on the grid fills a host to 95%, a
second search therefore uses 1/16. It wins if its step, with the predicted wait for a full buffer (11 ms here), is 1.5% shorter.
Each search took 1.2 s on a fast core, so 1/8 is not tried. The wait assumes that commits get a quarter of the link, which is a guess.

## The route

For 996 hosts the planner chose `host` at 0.1 ms per message and `grid` at 0.27 ms, so one low reading
would have opened 500,000 connections. On 254 hosts it predicted `host` to be faster, but a step took
0.8 s there and 0.57 s on the grid. Above 128 hosts `auto` is now `grid`. On a network with free messages
that costs a fifth more bytes (310 against 257 kB per sample on 254 hosts), and `plan.route` overrides it.
The model favored `host` because messages cost more on 255 hosts than on the 64 that are measured ([grid-relays.md](grid-relays.md#placement)).

## Rehearsals

24 one-core machines, 3 of them dedicated, 78 million rows, `grid`. Each column is one run on other machines.
All 62 commits had the reference's digest.

| Seconds | `e7d71e3` | `7767795`: also the cache keys, and prefaulting at a restart |
|---|---|---|
| Launch | 27.9 | 20.7, and 27.7 in a second launch |
| Coordinator destroyed twice: longest step; next commit | 2.6; 5.4 and 7.4 | 2.7; 7.1 and 5.1 |
| 4 hosts lose power, and 4 links break | 28.4 | 27.0 |
| Loads of those hosts | 3.5 to 8.4 | 2.5 to 4.2 |
| A member destroyed | 7.3 | 10.1 |

Each commit of that job caused a step of 2.2 to 2.5 s, also without a fault: a host sent 100 MB. On 1,000
hosts it sends about an eighth of that.

In the simulation of 1,000 agents, on a loaded machine and with steps of 4 s, a successor was elected about
12 s after the coordinator's loss, and its first commit followed 7 to 10 s later. Pauses were 33 and 38 s for the power
loss with broken links, and 22 to 27 s for a destroyed member. An adoption now requests a commit, since the
next periodic one could be more than 30 s away.

| Predicted for 1,000 hosts, s | Slowest start or detection | Probe and plan | Restore | First step | Total |
|---|---|---|---|---|---|
| Launch | 16 | 9 | 6 | 5 | 36 |
| Power loss | 23 | 4 | 5 | 4 | 36 |
| Destroyed member | 12 | 6 | 4 | 4 | 26 |

### Stragglers

No link was named, and no review changed a plan. Each rehearsal named one machine for its CPU, and replaced
it with a standby. The rate then rose by 27% and 29%. The second machine was 3% idle where the median host
was 40%, took twice as long as its replacement, and was named again in the next launch, so neither looks like a
false alarm. The fastest of three short Python loops took it only 1.1 times as long, so that is no test.

The recorded heartbeats, copied to 250 and 1,000 hosts with random time shifts, named nobody in the real
monitor, also with a log-normal factor (0.15) per host. The traces are only 31 to 67 s long, and the copies of
the slow machine hide each other.

## Open

- The launch is predicted to miss a goal of 30 s. Measuring and searching on the first hosts, while the
  slowest ones start, would save up to 8 s. It needs commands outside a generation.
- Starting the search's process during the measurements would save its imports, 1.0 to 1.3 s.
- The fullest host used 3,871 of 3,984 MiB after three hosts were lost.
