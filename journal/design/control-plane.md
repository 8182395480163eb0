# A control plane for 1,000 hosts

**Problem.** Release 0.3.0 trained on 996 one-core hosts, but not stably. The coordinator had 1,356
threads and missed its lease. One broken link blocked a broadcast for 338 s. A host that 317 others could
reach was elected before two standbys. Stalled hosts went from 31 to 159 threads. Each finding cost a
rented cluster. [adoption.md](adoption.md) covers the rollback after the loss of a coordinator.

## The simulation

| Option | Outcome |
|---|---|
| Virtual time around the pure decision rules | Not built: all four defects are in threads, sockets and timeouts |
| 1,000 agents as threads of one process | Not built: one GIL, and no SIGKILL or SIGSTOP |
| A stub in place of the generation executor | Not built: it would copy every command, and check no commit |
| **Forked agents, with only workers, mesh and trainer replaced** | Chosen. 21 MB per agent. Executor, planner and commit files are real |

A broken link redirects the client to a listener with a full queue, which drops packets. The
coordinator and etcd have a core each. Without that, the coordinator got a thousandth of the machine
and lost its lease in every version. Probes of more than 16 targets ping only the broken links and two
others: all pairs of 256 agents alone need 11 s of the other six cores.

It found that `gc.get_freeze_count`, called before each generation's first step, walks all frozen
objects: about 110 ms per host.

## Threads

| Option | Outcome |
|---|---|
| A longer switch interval, as before | Kept 1,000 threads alive, but not the lease |
| Everything in the event loop | Not built: a commit's 4 MiB frame would take one system call per packet, between pings |
| A process that only renews the lease | Not built: it would keep the lease of a hung agent |
| **One asyncio loop for connections, handshakes and control calls. Threads per method for handlers that block, and for bulk transfers** | Chosen. The protocol is written once, as coroutines that never suspend on a blocking socket |

Each method has its own threads, so a hung disk or relay delays no other method.

I feared that one busy Python thread would limit the loop to one system call per switch interval, about
600 calls a second. It does not on one core (`benchmarks.micro.control_calls`, 256 clients, one run):

| Switch interval | Other thread | Calls/s | New connections/s |
|---|---|---|---|
| 5 ms | None | 7,400 | 3,100 |
| 5 ms | Busy | 2,800 | 1,000 |
| **0.5 ms** | Busy | 4,400 | 1,200 |
| 0.1 ms | Busy | 4,000 | 1,700 |
| 0.02 ms | Busy | 4,900 | 1,400 |

A coordinator of 1,000 hosts needs 500 of either.

## Broken links

| Option | Outcome |
|---|---|
| Short timeouts, and leaving out each host that the coordinator cannot reach | Not built: it moves shards for a link that no step uses |
| Idempotent methods, retried through another host | Not built: a late copy of `checkpoint.start` would clear a host's view, and each new method would need the same care |
| Sending every call without a reply after 1 s through other hosts too | Built first. It multiplies the load of a slow destination by up to four, when it can least take it |
| **The same, only if the kernel reports no connection or a retransmission timeout** | Chosen. After 15 s a call is rerouted anyway, since only its reply may be lost |
| Tunneling the mesh and commit files through a third host | Not built: one agent's pauses would delay every step |

The destination runs a routed call once. Each call names the lowest index that its sender still waits
for, so the destination can drop older replies and refuse older copies.

Hosts that train still need direct links. 0.3.0 probed four peers per host, so each attempt found about
one broken link, and leaving a host out gave the grid new pairs. Up to 256 hosts now probe all pairs.
Larger clusters do so once any new broken pair is found, because 500,000 first packets at every
recovery could themselves time out. A host with few broken links still serves its files.

My first version opened all of a host's probe connections at once. 256 simulated agents then had 33,000
open, missed their heartbeats, and never started. I first blamed the rerouting and a starved event
loop. A host now has 32 pings open at most.

## Calls of all hosts

On 496 machines, adoption took 8.7 s of the coordinator's core, and two rounds of calls 1.7 s of each commit. That run
repeated one batch, so each host had one segment. With fresh input it has up to 16, of 24 pieces each, and heads, views and
inventories grow with those. `benchmarks.micro.coordinator_work` has 8 segments per host, and a recovery loses a random tenth.

| Option | Outcome |
|---|---|
| The tree of commands | Not used: it has one request for all hosts and no replies, and a failed relay fails the call |
| Views as differences from the previous one | Not built: adoption would need a second encoding, and compression already removes nine tenths |
| **One level of relays, one per sqrt(N) hosts, which forward routed calls in a Zstandard frame** | Chosen. The destination already runs a routed call once, so the sender simply repeats what a relay has not answered after 1.5 s |
| Results of commits through relays | Not built: they arrive over seconds, and a relay would wait for its slowest host |

Seconds of the coordinator's CPU, on a busy machine, in three alternating runs:

| Hosts | Commit | Adoption | Recovery | Repair; its longest pass |
|---|---|---|---|---|
| 64, before | 0.06 to 0.09 | 0.12 to 0.17 | 0.36 to 0.38 | 0.4 to 0.5; 0.15 |
| 64 | 0.04 | 0.09 to 0.11 | 0.32 to 0.50 | 0.3 to 0.4; 0.15 |
| 500, before | 0.49 to 0.65 | 0.9 to 1.1 | 2.5 to 3.4 | 5.5 to 6.6; 2.3 |
| 500 | 0.16 to 0.27 | 0.7 to 0.8 | 1.0 to 1.5 | 3.2 to 4.4; 1.3 |
| 1,000, before | 0.86 to 1.30 | 1.7 to 3.2 | 5.4 to 8.0 | 16 to 18; 5.8 |
| 1,000 | 0.48 to 0.65 | 1.3 to 1.5 | 2.8 to 3.3 | 8.8 to 9.2; 3.1 |

| Change | By itself, on 1,000 hosts |
|---|---|
| Relays | A commit has 66 calls with 3.2 MB instead of 2,000 with 35. A recovery has 4.8 MB instead of 79. Without them, a commit took 0.66 s of CPU and a recovery 3.2 s (one run), so on loopback they save little time. One process plays all relays there, which adds 0.5 s to the wall time |
| Compressed manifests | 2.1 MB instead of 20.8, at no measurable CPU time |
| Cached layouts, the pieces by address as a running index, and one planned repair per layout instead of per file | The remaining gain in CPU time: a commit from 1.25 to 0.66 s, and a recovery from 6.8 to 3.2 s (the median before, against that run without relays) |
| The repair indexes the pieces once per plan, and stops at the first best receiver | Its whole gain |

What was quadratic:

- A repair sorted and scanned all receivers for each added piece. The scan now ends early, but the sort remains, so twice the hosts cost 2.2 times as much.
- With relocation, a recovery sends every segment to every host: 73 MB on 58 hosts, now 7 MB. It is still quadratic, and no
  plan above 64 hosts has chosen relocation.
- A decommission copies the loads of all receivers for each piece. That is unchanged, because it is about a tenth of the time on 1,000 hosts. With 8 segments per host and
  every second host leaving, `coordinator_work.py` took 3.7, 8.8 and 17.3 s of CPU time for 250, 500 and 1,000 hosts on a busy machine, and 1.2, 2.8 and 5.3 s in the longest pass.
  Most of it lists the holders of each piece again in each of about ten plans.

The coordinator's calls now grow with sqrt(N), but its CPU time is still linear: it encodes each view, and each manifest has
all segments. Less would need a manifest per redundancy group.

## Election

A candidate asks up to 31 registered agents to connect back to it, and stands only if half of the sample
can, itself included. Members wait half a lease for the standbys, which now stay standbys between
generations: in 0.3.0 a coordinator lost during a recovery had none. Other candidates of a large cluster
wait a random time, so that few of them list the members.

## Launch

The first access to a page of these virtual machines dominates the first restore: 1.6 GB took 6.3 s to
populate and 0.16 s the second time, and 1.0 and 0.2 s to initialize. Members are idle while the
coordinator plans, so they now touch that much memory between commands, and free it just before the
restore. Keeping the pages would have needed a second allocator, since shard sizes are not yet known.

| 18 members, 3.1 million rows each, alternating | Median load, s | First step after the last launch, s |
|---|---|---|
| Without | 7.6, 8.0 | 24.8, 26.0 |
| With | 5.3, 6.3, 5.9 | 23.6, 23.9, 26.3 |

With 3.5 s of planning, the gain in the total is within the noise. On 256 hosts planning took 10 to 16 s,
and the median load 2.0 and 1.0 s. That size was not run without it.

| 256 hosts, seconds | Join and probe | Measure and plan | Restore | First step | After the last launch |
|---|---|---|---|---|---|
| First launch | 38.3 | 16.5 | 7.6 | 4.2 | 65 |
| Second, 20 s after the first job was killed | 19.9 | 10.3 | 9.0 | 4.3 | 42 |

The first launch compiled the page decoder and three kernels of the calibration, which
`tests.support.warm_kernel_cache` does not load. The second may have found some memory still backed.
Both had Python's bytecode cache: with `PYTHONDONTWRITEBYTECODE` and uncompiled packages, a fifth of a
host's start is the compilation of sources.

[launch-time.md](launch-time.md) replaces this design, and the probe of all pairs in a large cluster.

## Measurements

Each figure is one run.

### The simulation, on 8 cores

A pause includes one step: 1 s for 256 agents, 2 s for 400 and 4 s for 1,000. 0.3.0 ran with steps of 1 s,
before the coordinator and etcd had their own cores, so its lost leases partly come from the simulation.

| Agents | Fault | 0.3.0 | Now |
|---|---|---|---|
| 1,000 | Launch | No step in 200 s. 1,315 threads in one agent, and the machine ran out of process IDs | Trains. At most 46 threads in the sampled agents |
| 256 | Coordinator destroyed, twice | Pauses of 61 and 9 s, 17 and 16 steps replayed | 2.0 and 1.5 s, none replayed |
| 256 | Four broken links and a destroyed member | No commit in 160 s | 12 s, one new generation |
| 256 | Three broken links of the coordinator and a destroyed member | Not reached | 14 s |
| 400 | A standby that a third reach, then the coordinator destroyed | No commit in 160 s, 7 elections | The other standby adopts |
| 400 | A member destroyed, then four broken links and the coordinator during the recovery | Not reached | 44 s from the first fault |
| 1,000 | Coordinator destroyed, twice, in two runs | | 6 to 8 s, none replayed. Steps after the fault are committed after 24 to 34 s, with commits every 20 s |
| 1,000 | Four broken links and a destroyed member; 100 restarts; SIGTERM | | 29, 29 and 30 s |
| 1,000 | A member suspended for 10 s | | 14 s, the same generation |

### Separate machines of one core

`marketplace` with `training.portable_arithmetic`, 64 samples per host and step, and input that repeats
every 2 steps on 256 hosts. The network is a tunnel on the hosts' own cores. Links were broken with
nftables, between members and from the coordinator: one of each on 20 hosts, and two on 256.

| | 20 hosts, 56 million rows | 256 hosts, 920 million rows (`46b14af`) |
|---|---|---|
| Coordinator destroyed: election, adoption | 4.1, 5.0 s | 7.0, 11.9 s. Next commit after 14 s |
| Its successor destroyed, so a member adopts | 3.9, 4.6 s | 6.3, 12.6 s. Next commit after 13 s |
| Steps meanwhile | 0.2 s each throughout | 0.6 s each, and none above 2.1 s on the host that I checked |
| A tenth loses power, and links break | 39 s | 38 s: restart and probe 21, plan 1, restore 14, step 2 |
| Then a member is destroyed | 12 s | 12 s |
| Threads of an agent, sampled every 20 s | | Median of the maxima 31, at most 47 |
| Commits with the reference's digest | All 8 | All 54 after step 0 |

The 256 hosts then ran for 600 s without a fault. They had no recovery, election or change of plan. Two
hosts were named as stragglers for their links, seven times in all, and the job did not act on it.
Whether their tunnels had failed is unknown; those of three other hosts did during the two runs. The plan
changed twice before that, at a pause of about 7 s each.

## Open

- Nothing here has run on 1,000 machines, and no adoption through relays on separate machines.

## Details of the implementation in 0.5.0

### Large clusters

From 32 agents on, the coordinator sends heads, views and inventory requests through one relay per √N agents. It
repeats directly each call that a relay has not answered, so a failed relay costs at most 2.5 s per round.

Training continues while such a coordinator is replaced. Its successor takes over the plan and the
commit in progress, so no step is replayed, and a commit follows at once. Standbys stand for election
first, and an agent is elected only if half of a sample of 32 can connect to it. Without a standby a
member takes over, and gives up its shards in the next generation. So does one that is elected after a
restart and has a local snapshot. A coordinator that is lost during a recovery restarts that recovery.
If the members lack memory, the standbys and then the coordinator get shards too. Without `--coordinator-hosts`,
standbys also train if some members would otherwise get one more micro-batch than up to 8.

In a partition of any cluster, the side with the commit trains, even if cut-off spares outnumber it.
The coordinator of the smaller side resigns after two host timeouts if the other side has as many of the commit's hosts.
If the other side only may have the commit, it resigns after three failed generations without a new commit.
One of the other side resigns after two attempts to restore. After 1.5 host
timeouts without a coordinator, an agent with commit files needs to reach only two others.
