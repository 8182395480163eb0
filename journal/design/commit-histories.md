# Runs and their commits

A head in etcd orders the commits of a job. The problem is what to do when etcd has lost it.

- Up to 0.4.0, the head with the greatest `(sequence, generation)` won. A job that started on empty disks while its
  hosts were absent got a second chain of commits, and the chain with more commits deleted the other, at any step.
- 0.4.1 gave each chain a random ID, continued the one with more steps if its settings, input and warm start matched,
  and moved the other's files to `commits/history-*`. That took 655 lines in four modules, and each fix needed another:
  a [stale disk replaced a warm start](../bugs/merged-commit-chains.md#stale-disk-replaces-warm-start), a hand-over
  [archived needed pieces](../bugs/merged-commit-chains.md#hand-over-archives-needed-pieces), and leaving hosts
  [dropped archives](../bugs/merged-commit-chains.md#leaving-host-drops-archived-pieces). Two losses and three wrong reports remained.

All of them follow from one decision: agents began a job whenever etcd was empty, and then inferred which chain the user meant.

## Options

| Option | Result |
|---|---|
| Order heads by step | A fenced run can write one unreported head with more steps than its successor has, and the successor deletes that head's files. The job would wait for them |
| Merge and archive (0.4.1) | See above |
| Resume from the connected disks automatically | In an exhaustive model of 4 and 6 hosts, all three rules could choose a stale commit, even waiting for every host that any connected disk names |
| End the job if two chains meet | Safe, but one stale disk stops a healthy job |
| Create a run once, and refuse other disks unchanged, as Patroni does for another system ID | Chosen. It costs one command after etcd was lost with all agents, without `commit.url` |

## The rule

`replication/heads.py` has the relation between heads, and `select_run` applies it at the start of each generation.
[The manual](../../docs/commit-format.md#runs) states it. The reasons:

- **Ancestry, not only an ID.** A restored backup and old disks continue an old commit under the same run ID, and nothing
  can notice that at the time. So each coordinator's series of commits has a nonce, like a PostgreSQL timeline.
- **32 entries.** Every member receives each head twice. Older entries merge into one that matches any head of the run with
  fewer commits and steps. Training is deterministic, so such a head has no step that the run lacks.
- **One abandoned commit is accepted** if the job has reached its step, or if its report needed `commit.url`. Disks store a head
  before it is reported, so it may have no value. But [no disk can know that](../bugs/unsynced-report-log.md).
- **`resume --from-commit` takes a new ID.** Otherwise a returning disk with a later, incomplete commit would replace the
  chosen one, and spares that had seen it reported would block the job.
- **Heads without an ID match only themselves.** 0.4.1 compared their start times, which only manifests have, and otherwise
  clocks. Only `train`, whose directory holds one job, and `resume --from-commit` declare earlier ones to be ancestors.

## While etcd has no run

Only a generation stores the run again, and none may start for a long time. The [simulator](replication-simulator.md)
found two consequences, in 11 of 1.1 million schedules. A coordinator that had not known the run did not learn it, so a
rolling restart lost it, and a mistaken `commit.url` then gave the job another run. And only a generation refused a
disk, so a `stop` waited forever for a leaving host of another run.

| Option | Result |
|---|---|
| Any agent that knows the run writes it to etcd | After all agents have exited, the job would resume by itself from disks that may be stale. It would also need a head and a fence |
| An agent checks its disk when a heartbeat names the run | After `resume --from-commit`, only the head shows which older disks belong to the run, and no coordinator may know it |
| **Heartbeats carry the run in both directions, and a hand-over refuses disks as a generation does** | Chosen. The highest reported step travels with the run, or a newcomer would permit a stale commit |

A hand-over refuses only after its fence, which reads the stored head. If no disk has a head of the run, it copies no
other run instead, unless the run began with `resume --from-commit`: the leaving disk may then have pieces of that commit.

## Newcomers at an emptied etcd

Agents with empty disks may reach an emptied etcd before the running members, whose requests back off for up to 4 s.

| Option | Result |
|---|---|
| Every new job waits for running agents | It delays each first start, and a member can be later than any wait |
| The run with the higher step always wins | One stale agent would end a healthy job whose commit it cannot restore. That was the mistake of 0.4.1 |
| Reuse the disks that have step 0 of the abandoned run | Each check of a disk would need an exception, for agents that only need an empty directory |
| **Wait 20 s only after an outage, and let a run without a trained commit yield** | Chosen. The wait prevents the second run in the common case. Yielding loses nothing, and covers agents that saw no outage |

That left members which were paused or cut off for longer than the newcomers' first commit interval. They exited with status 2, and the job trained all their steps again.
The objection to the higher step was the single stale agent, so a trained run now also yields, under three conditions (`find_longer_run`):

- The other run has the same job fingerprint and a later reported step. Training is deterministic, so it has every step of the shorter one.
- Its connected members can restore their commit, and are enough to train: all but the tolerated losses, and at least 3 unless it had fewer.
- Those agents are still running. A restarted one knows no run, and its disk alone may be stale.

Members connect at different times, and a generation would refuse the first before the others arrive. So each is left out for 20 s, and keeps its own run meanwhile.

## What the record omits

The first design copied the record to each disk and to `commit.url`, and included the warm start's export ID. Heads
already carry the run ID there, atomically with the commit, and manifests the deadline and the warm start. Before the
first commit nothing is trained, so a restart may load a newer warm start, and only the deadline needs the record.

A new state directory of `train` still finds its job at `commit.url` with the comparisons of a resume, not by a run key.
A key includes the last step and the exact bits of the model. It would not find the shorter job that a longer one
continues, and would silently start again on another CPU type, where the comparison gives a refusal with a remedy.

## Limits

- An emptied etcd with only empty disks is a new job, for good once it has committed a trained step, unless running members have a later one. The earlier disks are then refused, and the user chooses.
- A backup of etcd [cannot know later commits on absent disks](../bugs/unsynced-report-log.md#later-commits-on-absent-disks).
- A backup from before `resume --from-commit` has the earlier run, which refuses the disks of the new one. Adopting the run
  of a head that continues the backup's would not help if the chosen commit was older than that, so the command is repeated.

## Details of the implementation in 0.5.0

### Runs

A *run* is all commits of a job that continue one start. Its record in etcd has a random `run_id`. The first
matching row gives a generation its run:

| What knows the job | Result |
|---|---|
| etcd, also from a backup or an earlier release | That run, from the latest head that continues the stored one |
| A running agent, the disks of `train`, or `commit.url` | That run. Agents pass it on by heartbeats until a generation has filled etcd again |
| Only the disks of agents | The job waits, since an absent disk may have a later commit. `status --etcd` lists each disk's commit, and `resume --from-commit` continues one as a new run |
| Nothing | A new run |

No generation starts below a step that a reachable agent has seen reported in its run: the job waits and names that agent.

A disk whose reported head neither precedes the run's nor continues it in the same run is left unchanged, and its agent exits with status 2:
at its start, or else when a generation or a hand-over begins.
If `commit.url` has such a head, the job is refused. The heads of a job that began before 0.4.1 identify no run, so they
match only themselves, except within the state directory of `train` or after `resume --from-commit`.
