# Failure detection

**Problem.** Resume within 3 s of a worker crash and 10 s of a host's death, hang or partition, but
never recover because a host is 10 times slower or the machine is overloaded. A timeout on the step
cannot do both: a healthy step takes from 10 ms to minutes, and the first one compiles kernels.

So waiting is never a fault by itself. Each kind of fault has its own positive evidence.

| Evidence | Time | Alternative that was rejected on paper |
|---|---|---|
| A process exit or a reset connection | At once | |
| No heartbeat at the coordinator | 4 s | Lease expiry alone. It misses a partition between hosts that all reach etcd, and evicts a host that is only cut off from etcd, which a member does not need |
| A stalled host pings the peers that it waits for, and one does not answer | 1 s + 3 s | Periodic probes of all pairs: a million per round at 1,000 hosts |
| A worker's task is running, but the workers use under 1% of a core | 3 s, or 4 steps | A task timeout. A cold compile on a loaded machine takes minutes |
| No counter changes on any host | 120 s, doubling | This is the fallback, for example for a worker in an endless loop |

Timeouts use a clock that advances by at most 0.5 s between two of its ticks. After Ctrl-Z or a
frozen virtual machine, the peers therefore do not appear to have been silent.

A lost connection blames nobody, because one failed host makes all its peers close their meshes.
Probes decide: each candidate pings the others (a sample and the reported pairs above 32 hosts), and a
greedy vertex cover of the broken pairs is left out.

## Measurements

`marketplace` on 4 hosts of 4 workers at 5 Gbit/s, with `train`, once each. The 16 cores had a load
average of 42 to 54 from other work, so the second column is a poor upper bound.

| Fault | Until `training_paused` | Until `training_started` |
|---|---|---|
| Worker killed | 0.08 s | 2.6 s |
| Agent killed; the coordinator | 0.33 s; 0.23 s | 6.5 s; 10.0 s |
| Agent stopped; the coordinator | 3.2 s; 4.0 s | 16.3 s; 13.3 s |
| Host cut off; the coordinator | 4.2 s; 4.0 s | 14.9 s; 15.9 s |

Detection met its share of the budget under that load, and no recovery was false. In a later run
([fault-campaign.md](fault-campaign.md)), election, probes, fencing and planning together took 0.1 to
0.3 s. The rest is the restore. A shorter host timeout would gain at most 2 s, etcd's minimum lease,
and leave no margin for an etcd election.

## Connections that drop their packets

One connection can lose all packets while new ones work. That must be told from a silent host, for which the job [waits](returning-hosts.md).

| Option | Outcome |
|---|---|
| `TCP_USER_TIMEOUT` | Rejected on paper. It also ends the connections of a paused or briefly cut-off host, which the job awaits for up to 60 s |
| No acknowledgment while a ping succeeds | Rejected on paper. After a partition has healed, TCP's backoff keeps a healthy connection silent for about as long again |
| A thread that samples all sockets | Not built: thousands of system calls a second on each of 1,000 hosts |
| **During a stall: 5 unanswered retransmissions, one of them after a new connection has succeeded** | Chosen. About 7 s, and no system call without a stall |

A caller that only awaits a reply retransmits nothing, so it sends keepalive probes once a second until a byte arrives.

## Wrong guesses

- The slow host was first taken to be the one with the longest wait for samples. That named a healthy
  host, because every host waits for the slow one's samples. Read time now counts only a host's own
  decoding.
- A host that failed a probe stayed available as a file server. The member that could not reach it
  then waited 20 s for its files. It is now used only after a restore without it has failed.
- A thread that ignores its abort ends the agent after the progress timeout. That also ended healthy
  agents whose new workers took over 20 s to import PyTorch at a load average of 100, so starting
  workers no longer count.

## Details of the implementation in 0.5.0

### Broken links

One thread of each agent waits on all of its connections. A heartbeat, command or other call of the
coordinator that has no reply within 1 s is also sent through up to three other hosts, and runs once.
A broken link to a coordinator without shards therefore costs no recovery. Restores, repairs and hand-overs
read commit files, and reassign relocated rows, in the same way if the direct link fails, through up to 16 other hosts.

Two hosts that train need a direct link. Before each generation, probes test every pair of up to 128
hosts. A larger cluster tests the pairs of the `grid` route and the reported ones. Under another route
or with relocation, it tests all pairs once one of those has failed. One host of each broken pair is left out:
before a join, the joining one. If two members have a broken link that no step uses, a join removes one
of them, unless it would remove more hosts than it adds.
