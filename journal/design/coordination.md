# Coordination

**Problem.** One elected agent must fence, plan, restore and commit for up to 1,000 hosts, hold no
state of its own, and never do work that grows with the square of the host count.

[control-plane.md](control-plane.md) and [adoption.md](adoption.md) continue this entry. They replace
its thread per connection, the longer switch interval, and the new generation of each new coordinator.

## Where commands and status travel

| Option | Why it lost or won |
|---|---|
| Plans and per-host results as etcd keys | Not built. A value is limited to 1.5 MiB, a transaction to 128 operations, and each commit would write 1,000 keys |
| The coordinator publishes a status record every 0.5 s, which doubles as its liveness signal | Not built. etcd does not compact by default, so even 300 bytes at that rate add 50 MB a day to a 2 GiB quota |
| The coordinator sends each host the plan | Not built. A plan and the address list grow with the host count: about 150 kB times 1,000 hosts is 3 s at the 50 MB/s of our test machines (computed) |
| **Heartbeats by RPC, commands through a tree of fan-out 16, results sent back directly** | Chosen. etcd sees one lease renewal per agent and interval, and one read and one write per commit |

The coordinator's pass (build the observation, decide, build the status) takes 0.35 ms of CPU for 64
hosts, 1.0 ms for 250 and 4.3 ms for 1,000, measured with synthetic heartbeats. A heartbeat is about
630 bytes and its reply 3.5 kB at any size, because the reply lists only the 16 busiest hosts.

The decision is a pure function (`cluster/coordinator/decisions.py`). The driver of a generation runs in a second
thread that the control loop can abandon: it needs no clean shutdown, since its next head update
fails the comparison on the generation.

## Who may replace the coordinator

The first design let any agent depose a coordinator that it could not reach. On paper it flaps: with
one broken link, the two ends depose each other forever, and a single isolated host deposes a healthy
coordinator at every timeout. Instead, the coordinator gives up its own key: when fewer than half of
the registered agents reach it, when its control loop stops, or when its driver ignores an abort. A
coordinator that cannot do even that loses its lease. Agents only fill a vacancy.

## Mistakes that tests found

- **A pause of the whole cluster counted as a fault.** Timeouts already used a clock that stops with
  the process, but all leases had expired, and another agent won the election. Now an agent whose
  heartbeats are answered waits half a lease before it stands, so the old coordinator continues.
- **A restarted coordinator ended the job.** It won the election before its workers had reported the
  model, and could not plan. An agent that is not ready now stands later than the others, and resigns
  if it wins anyway. Electing only ready agents would be simpler, but at the first start the
  coordinator lists and samples the input while the workers import PyTorch.
- **A host with one hung thread cost three progress timeouts.** It still sent heartbeats, so it was
  selected again, and the next generation waited for the thread. It now reports itself as not ready.
- **Growth after a loss stopped training for a whole repair commit.** The restarted host joined while
  that commit was running, and the stop had to wait for it: one step in 17 s on a loaded machine.
  A host now joins after the repair.
- **Every host listed the input.** That reads every Parquet footer, or all of a text file, once per
  host. Now the coordinator does, and the others compare only names and sizes.
- **A coordinator that resigned could stay outside the job forever.** Agents read the store only after
  a failed heartbeat. A late reply cleared that flag just as the agent stopped sending heartbeats.
- **A NaN was taken for a network fault.** The host that found it closed its connections, a peer's
  report arrived first, and the next generation replaced the error. A fatal error now carries over.
- **Growth was counted as a recovery,** because the decision used a heartbeat from before the stop.

## Replacing the coordinator of 1,000 hosts

On 999 real machines, the one-core successors of a killed coordinator heard only 200 to 250 hosts,
resigned or lost their lease, and were replaced again: no resume in 100 s. The cause appears to be the
GIL switch interval of 0.5 ms that training sets. Every thread that waits for the GIL wakes once per
interval, and a coordinator has one thread per agent, so a backlog of heartbeats uses up the core.

A model of it: an RPC server on one core with a CPU-bound handler, and 1,000 client threads that call
it every 2 s. The server is stopped for 3 s to create the backlog. Without a backlog, and with a
lighter handler, both intervals had all clients connected in 1.5 s.

| Switch interval | Clients connected afterwards | Longest gap of the control loop |
|---|---|---|
| 0.5 ms | 219 after 13 s | 13.4 s |
| 20 ms | All after 2.1 s | 0.4 s |

A coordinator now uses 20 us per agent. At first it returned to 0.5 ms for training, and on real
machines it then lost its lease in its first step. Four smaller changes were not measured by
themselves: agents of a large cluster connect and retry with jitter, they start at most 100 watches a
second together, and a coordinator that new agents still reach neither resigns nor starts a generation
without them. [scaling.md](scaling.md) has the second 999-host run, which failed for lack of memory.

## A failed disk among three hosts

Committing with two copies would end the promise that any two hosts can be lost, so the job waits. It
used to retry forever and show `training` in between. It now names the disk, begins each retry with a
commit, counts uncommittable steps toward the wait timeout, and prefers a spare to that host.

## The ID of a `train` job

| Option | Why it lost or won |
|---|---|
| Random per state directory | A new directory could no longer resume from `commit.url` |
| A hash of the settings | Two nights with the same job file and other input would collide |
| **Random, unless the URL has a commit with the same settings and input** | Chosen. Two runs of that one job share no metadata store, so a lease file at the URL keeps them apart. It rests on clocks; a run that is suspended for over 12 s is not protected |

## A coordinator that cannot be starved

| Change | Evidence |
|---|---|
| One host per 128, up to 3, gets no shards: the coordinator and its standbys, which stand for election first. An elected member frees its shards | Of 256 one-core hosts, the coordinator's agent used 13% of its core, and it had 2.9 GB available against the members' 0.2 to 0.4. No lease of a live coordinator expired |
| From 64 hosts, a plan search runs in a subprocess | For 996 hosts a first plan takes 6 s of CPU and one after the loss of a tenth 2.2 s. The imports take 1 s, so small clusters use a thread |
| A new coordinator with the same members keeps the plan | 0.03 s for 996 hosts |
| From 64 agents, heartbeats pass through one relay per group of about sqrt(N). A failed relay is bypassed at once, and every 16th heartbeat is direct | About 110 calls a second at 1,000 hosts instead of 500 (computed). Not measured by itself |
| One `CoordinatorState`, owned by the control loop. Other threads send events, and answer heartbeats from an immutable table | No lock remains in the registry. The plan cache is still shared, under a lock |

A test caught a successor that turned a member into a standby, because it had not read the manifest yet.
It now takes the members from the generation in their heartbeats.

### 256 one-core hosts, 1.02 billion rows

The first attempt never trained. Tunnels failed during the first restore, and each aborted restore left
its row tracker resident: 440 MB on the host that I inspected, which had 10 MB available. Members
missed heartbeats, which aborted the next restore. A restore now returns the previous tracker's pages
explicitly. The second attempt, `5ff8591` with that fix:

| Event | Seconds to the first step | Of which |
|---|---|---|
| Coordinator destroyed | 27 | Election 6. The standby had been exchanged with a slow host, which resigned, so shards moved |
| Its successor destroyed | 22 | Election 7, gathering 2, planning 6, restore 3, first step 3 |
| Power loss on 26 hosts, restarted after 2 s | 53 | Waiting for their workers 26, planning 6, restore 18, first step 3 |

The last misses the target of 40 s. One file had lost three pieces, so the job had to wait. Then a
healthy member was left out, for a cause that I did not find, so shards moved after all. There were also
two interruptions without an injected fault: a failed tunnel in the first restore, and the replacement of
a host with a slow link, which counted as a recovery.

Steps took 0.80 to 0.83 s on the `host` route (predicted 0.74 to 0.89) and 0.82 s on `grid` (0.90). A
commit cost 0.8 to 1.4 s. No period was quiet for long enough to measure their share of the time. The
12 of its 26 commits that were compared have the reference's digest, after each of the faults too.

## Details of the implementation in 0.5.0

### Metadata stores

| Subject | Behavior |
|---|---|
| Timeouts | A call takes at most 8 s. A read or lease renewal leaves an unresponsive member after 1 s |
| Writes | A write is sent again only if etcd cannot have applied it. Otherwise its outcome is unknown, and the agent reads it back |
| Authentication | `--etcd-user` with a password. The gateway does not authenticate by a certificate's common name. Expired tokens, and those from before a restore, are renewed. etcd spends about 75 ms of CPU on each password, so an agent has at most one authentication in flight per endpoint, waits up to 120 s for it, and backs off with jitter for up to 10 s after a failure |
| Limits | 128 operations and 1.4 MB per transaction, within etcd's defaults |

`shardembed train` uses the file `metadata.sqlite` in its state directory, which must be on a local
file system. Each agent runs its transactions in a small separate process, so an agent that is
suspended never holds the database lock. If that process is frozen too, with its cgroup, the others kill it
after 30 s. A version 1 freezer delays that signal until the thaw.
