# The fault campaign

## Problem

The tests of each package use faults that their author thought of, at points that the author chose.
P1 to P5 needed a check by a model that had not written the code, from the user's side: run agents,
break things, and compare only what the agents report with the reference.

## Design choices

| Question | Options | Choice |
|---|---|---|
| Oracle | Final digest only; digest of every reported commit | Every commit. The reference runs afterwards and hashes only the reported steps, so a job needs no known length |
| Power loss | Kill only; log `fsync` calls and delete the rest; ext4 on a loop device with `EXT4_IOC_SHUTDOWN` | ext4. A kill keeps the page cache, so it cannot show a missing `fsync`, and a log of calls would test my model of a file system. The same device gives real ENOSPC and disk images for "old disk" |
| The record | Tail `events.jsonl` on the faulty disk; link it to a file outside | The link. A report that a power loss erases is exactly the one that P1 is about. The cost: writing events to a full disk is not covered |
| Liveness | Repair, then require progress; require progress while the fault lasts | The second, when three connected hosts remain. The first passes a system that only waits |
| Planted bugs | Switches in the product; patches loaded through the fault handler | Patches |

The limit of 150 s on every wait was fixed before the first run and never changed. The runs shared
16 cores with other work, at load averages of 40 to 120, with the default host timeout of 4 s.

## Findings

| | Finding | How it showed | State |
|---|---|---|---|
| 1 | An agent that was elected before its own start-up had finished ended the job on all hosts with an `AssertionError` | A coordinator that was killed and restarted at once; then 2 of 5 first starts | Fixed; 0 in the 14 later jobs, with 17 killed coordinators |
| 2 | **A wrong model was committed.** A bit flipped in a replica of a dense or hot row was read by the model and then overwritten by the owner's next update, so the checksums at the commit were equal | 2 of 2 jobs, 16 flips, none detected | Fixed by a running checksum; 16 of 16 flips detected |
| 3 | One hung agent thread paused training for three progress timeouts, because its host was chosen again | 63 s with a timeout of 20 s | Fixed; 27 s |
| 4 | A slow restart of the worker template counted as a stuck generation, and the agent exited with status 75 | Once in 524 faults, at load 110 | Fixed; the slow restart was not reproduced afterwards |
| 5 | In a single-pair partition, a member read pieces from the excluded host and waited for the 20 s read timeout | A pause of 31 s, once in 20 | Fixed; 5 pair partitions then took 4.7 to 7.0 s, on one core |
| 6 | With three disks lost, `status` gave the reason but the event log did not | On separate machines | Fixed and checked |
| 7 | An abort could print "Event loop is closed" with a traceback | Twice in 524 faults | Partly fixed: see finding 10 |
| 8 | A callback of a canceled task started prefetches while the event loop closed, which printed a traceback | Once in 561 faults, on `f1cda39` | Fixed, with a test that fails without the fix |
| 9 | A host that was sending a result to a coordinator that then hung or lost power waited for the reply until the progress timeout, and could join no generation. `7f6d510` has the same code | On separate machines: the coordinator was destroyed during a restore. Training paused for 25 s and that host stayed out for 60 s, until the address answered again | Fixed: an abort ends the wait. The test fails after 131 s without the fix, and passes in 17 s |
| 10 | `run_in_executor` and `asyncio.wrap_future` print "Event loop is closed" if the thread finishes while the loop closes | Once in 634 faults, on `490faf8` | Fixed by `links.wrap_future`, with a test that fails without it |

Seed 6 of the first long run ended at finding 4 after 3 faults. The 524 faults ran on the code before the
fixes of findings 2 and 4 to 7.

## Mistakes in the campaign itself

- **The check missed the planted "no fsync" as a P1 violation.** The job lost everything and started
  again as generation 1 at step 0. The check grouped `training_started` events by generation, to
  forgive a paused host's late report, and so merged the restart with the first start. It only
  noticed a timeout. A host that reports the same generation twice now begins a new group.
- **The digest caught the planted "no fence" in only one of two runs.** The woken worker's stale task
  reads freed buffers, so its effect depends on what they hold by then. The scenario now also requires
  that the hung worker is gone when its host trains again. The 524 faults ran without that check.
- **The first replica flip proved nothing.** It flipped a bit at `step.applied`, where the step's own
  update overwrote it before any read: 4 flips, no recovery and no wrong digest. Only a fully
  replicated table, with rows that were not updated, showed a detection. Flipping 10 ms later found
  finding 2.
- **`ip netns exec` copies the mount table.** Every other agent then kept a "powered off" file system
  alive, and mounting it again returned the dead superblock with EIO. Agents now start with
  `nsenter --net`, in a mount namespace that belongs to the job.
- **A kill was dated after it had finished.** Under load that took 1.7 s, the job had recovered after
  1.2 s, and the check waited in vain for a later generation. The fault now dates from its start.
- **The campaign met finding 9 and passed.** Its progress timeout is 20 s instead of 120 s, which is
  far below its limit of 150 s. In 1,599 faults, 7 pauses had the reason "An aborted generation has
  not ended" without a hung thread or a killed template, each after a pause or a partition.
- **`--agent-argument` does not reach the reference.** Ten jobs that set `training.micro_batch_size`
  that way reported P4 at every commit. With the setting in the reference's job file, the same logs
  have no violation.
- **A trigger at `export.write` fired at start-up,** when the agent checks the output directory. It is
  now armed after training has started.
- **The first power loss on separate machines came 85 s after a commit,** because the automatic
  interval had grown past the 70 s that the script waited. It was repeated on a new job on the five
  remaining hosts, whose agents were stopped within 12 ms of their report.

## Recovery time

See [recovery-time.md](recovery-time.md).

After two recoveries at 2 GB per host, the commit that restores full redundancy took 22 and 26 s. The job
tolerates only one more lost disk in that time.

## Separate machines

Three checks ran on 8 hosts of 3 workers and 3 etcd members, with default settings. The second and
third were made by another model, which had written neither the product nor the campaign. The code
changed during the second (heartbeats at a new coordinator, and Adagrad's gradient bits), so it was
ended at step 441 of 900 and repeated on new state directories. No check failed or was changed.

| | First | `974248e` | `786e2fa` |
|---|---|---|---|
| Rows of `marketplace` | 4 million | 1 million | 1 million |
| Distinct committed steps, all with the reference's digest | 21, in two jobs | 16 | 14 |
| Power loss under 1 s after a report (under 6 s for `974248e`): seconds from the agents' start | 13, on 5 hosts | 17 | 15 |
| Power loss 85 s after a commit | 21 | | |
| Coordinator and an etcd member cut off: seconds to `training_started` | 4.8 | 6.0 | 5.1 |
| Worker killed | | 1.0 | 1.0 |
| The coordinator and a second machine destroyed | 8.0 | 7.0 | 5.9 |

In the last two, each agent was suspended within 5 ms of its `step_committed` event, so it synced
nothing between the report and the power loss. The destroyed machines were 0.1 s apart and had
adjacent host indices, so they held pieces of the same files. Their event logs were copied a few
seconds earlier. The reference ran beforehand or meanwhile on another machine and recorded every
step's digest, and `check_record`, the function behind `check_events`, compared the logs with it.

The last run also had 20 s without an etcd majority, in which 77 steps ran and nothing was reported,
and 20 s of packet loss, reordering and duplication on one host. Neither caused a recovery. No agent
printed a traceback.

These recoveries meet the targets of 3 s and 10 s, but with 64 MB of tables per host instead of 2 GB,
so they say little about restores. A coordinator that is cut off but reaches etcd's minority
logs `coordinator_resigned` again every 8 s, which is harmless.

## Release 0.2.0

The commit write path, the restore, the task queue, the socket loops and the row kernels were
rewritten after `7f6d510`. A model that had written none of them read the changes and repeated the
check. Reading found no defect; findings 9 and 10 came from the runs.

Two jobs shared 8 machines in each run, so each fault hit two plans. The references of `7f6d510` and
of `feabc45` have the same digest at each of the job's 1,000 steps.

| Revision | Plans | Faults | Commits, all with the reference's digest |
|---|---|---|---|
| `feabc45`, then `f6c87bf` after the power loss | Default, which relocated rows; relocation off | Killed and suspended workers, four partitions, etcd leader, killed and suspended coordinator, power loss on all, two machines destroyed and replaced, three hosts cut off (second job only) | 44 and 42, and the summaries at step 1,000 |
| `73e9b42` | The same; the default relocated rows after the first recovery | Two coordinators in turn hang in a restore (twice), no etcd majority, packet loss, a disk of 8 MiB/s, a suspended host, SIGTERM | 42 and 37, and the summaries |
| `490faf8` | Default and relocation off; neither relocated | See [the results](#release-020-on-separate-machines) | 25 and 20 |
| `f5903ab` | Default; relocation on | See the results | 17 and 14 |

- The default plan followed the measured link, which varied from 0.3 to 1.8 Gbit/s, and the cost
  model, which was refitted between the runs. A check of relocation has to force it.
- A suspended idle worker causes no recovery: the others claim its tasks from the shared queue.
- Without an etcd majority, one job kept training. The other was stopping at a commit so that two hosts
  could join, and stayed stopped until etcd returned.
- A state directory of `7f6d510` without two of its four disks, and its `commit.url` without any state
  directory, resumed on `f6c87bf` with the reference's digests. Its export passed `verify` and gave the
  same predictions bit for bit.

| Campaign | Faults | Commits | Violations |
|---|---|---|---|
| `feabc45`, the jobs of `check_faults.sh` | 634 | 4,300 | 0 |
| `f6c87bf`, seeds 20 to 43 | 965 | 7,702 | 0 |
| `73e9b42`, `check_faults.sh` itself on one machine | 634 | 4,628 | 0 |
| `73e9b42`, 4 workers, early replies, micro-batches of 4 | 324 | 2,141 | 0 with the right reference; the exports' digests were not compared again |
| `490faf8`, the jobs of `check_faults.sh` | 634 | 3,915 | 1, finding 10 |

### Changed fault tests

| Change | Verdict |
|---|---|
| The slow-host test delays a worker instead of the reader | The old fault was void: its few reads were prefetched, and the host waited 0.3 ms per step. But the new test accepted other hosts after the first in `slow_hosts`, and left slow readers uncovered. It is exact again, and a second test has a reader that is really slow |
| The planted missing fence is caught directly instead of by the digest | As strict. The digest check still runs, and the new one does not depend on the memory layout |
| The late stripe failure uses small blocks | The same write fails, but the real block size was not covered. It now runs with both |
| A kill is dated from its start | As strict. The job must still commit a new step in a later generation without the killed hosts |
| The frame fuzz tests fill the reader's buffers directly | Weaker: they covered neither the blocking receive of calls nor the mesh's new checksum. They now run for both, and new tests cover the socket kernel with a fragmented stream and a send that outlasts its exchange |

### Release 0.2.0 on separate machines

Revision `490faf8` on 8 virtual machines of 8 AMD EPYC cores, and 3 more for etcd. Two `marketplace`
jobs of 2 million rows ran on them at the same time, each with 3 workers per host and default commit
and timeout settings. One had the default plan, the other `plan.relocation = false`; neither relocated
rows. A step took about 0.5 s. The links are tunnels of 1.3 to 1.8 Gbit/s, and speeds vary between
runs. Each fault ran once, in this order, and each cell has the figures of both jobs.

| Fault | Seconds until training starts again | Replayed steps |
|---|---|---|
| A worker is killed | 1.0, 1.2 | 23, 28 |
| All workers of a host are suspended | 5.2, 5.0 | 19, 41 |
| One-way partition | 7.5, 6.9 | 24, 59 |
| Partition of one pair | 10.6, 10.0 | 7, 23 |
| The etcd leader is killed | No pause | 0 |
| The coordinator is killed | 5.7, 5.2 | 15, 32 |
| A host and an etcd member are cut off | 6.5, 6.6 | 8, 7 |
| A worker is killed, and two coordinators in turn hang during the restore | 13.2, 11.7 | 12, 15 |
| Power loss on all 11, under 2 s after a commit is reported | 16 from the agents' start, at the reported step | |
| Two machines destroyed at once, the coordinator among them | 6.3, 6.8 | 16, 23 |
| Three machines destroyed at once | Waits, and `status` names the files and their hosts | |

All 526 commit reports, of 45 commits, have the reference's digest and sample count, and no generation
starts below a reported step. `python -m benchmarks.multihost.check_events JOB DIRECTORY` applies these checks
to the collected event logs of any run.

On `f5903ab`, a job with the default plan and one with `plan.relocation = true` passed the same checks
for 31 commits, with a killed worker, a one-way partition, two hosts cut off and a power loss on one.
The table above has the runs of earlier revisions, which add
replaced machines, a lost etcd majority, packet loss, a slow disk and complete jobs.

### The campaign of release 0.2.0

Revision `f5903ab`, with the jobs of `check_faults.sh` divided among nine machines of 8 cores. On one
such machine, the whole script takes 31 minutes with 5 parallel jobs.

| Run | Faults | Commits checked | Violations |
|---|---|---|---|
| 14 random jobs | 561 | 3,528 | 0 |
| `commit.url` on a shared directory | 34 | 474 | 0 |
| Flipped replica bits, three hosts lost, pair partitions | 39 | 142 | 0 |

The four planted bugs were caught.

Revision `7f6d510` trained `marketplace` for one hour on 4 machines of 4 cores, with default settings
and no recovery in 8,500 steps. For 5 of those minutes one host ran only a tenth of the time.

### Recovery time of release 0.2.0

The job is `marketplace` on 4 hosts of 4 workers and 4 AMD EPYC cores, with 2 GB of tables each. A
lost host is silent, and the other three load its shards. Detection takes 3.1 to 4.3 s, and 0.1 s for
a worker. Each cell has the seconds until training starts, and in parentheses until the first step is
done. Revision `b2c5ea9`, every run.

| Fault | Separate machines, 1.2 Gbit/s | One machine and one disk, 5 Gbit/s |
|---|---|---|
| Worker crash | 2.0 (3.2) | 3.3 (3.9), 3.8 (4.5) |
| Host death | 8.4 (10.5) | 11.1 (13.5) |
| Host hang | 7.8 (10.1) | 11.6 (13.7) |
| Host partition | 8.3 (10.9) | 8.8 (10.6) |
| Coordinator death | 9.0 (11.5) | 10.3 (12.7) |
| Coordinator hang | 9.2 (11.7) | 11.3 (14.8) |
| Coordinator partition | 9.1 (12.1) | 9.4 (11.3) |
| Commit file per host | 0.8 GB | 1.1 GB |
| Replayed steps | 6 to 13 | 21 to 27 |

`python -m benchmarks.multihost.recovery_time DIRECTORY JOB` measures the second column. A rollback reads the
host's whole commit file, so four hosts on one disk wait for that disk. Its rate varied from 1.5 to
4.5 GB/s. [recovery-time.md](recovery-time.md) has the runs of earlier revisions.

With larger shards the link is the limit. An empty machine that replaced a host with 4.1 GB of tables
fetched 2.26 GB at 1 Gbit/s, and training started 20.0 s after planning began: 1.11 times the transfer
time (`f1cda39`, one run).

With a 60 s interval a commit is confirmed 40 s after its snapshot, so a fault can replay up to 100 s
of steps.

## Release 0.3.0

A task graph replaced the step driver, and relocation, its commits and the coordinator were redesigned.
A model that had written none of them read the code and repeated the check, on 16 shared cores at a
load of 35 to 110. Reading found no missing edge or lost wake-up.

| | Finding | How it showed | State |
|---|---|---|---|
| 11 | With relocated rows the workers leave the engine before the export. The watchdog took them for hung if the export made no progress for about the host timeout | Reading, then a test | Fixed, with a test that fails without the fix |
| 12 | A repeated message blocked its node or replaced another host's. The old mesh refused it | Its test had been removed | Fixed |
| 13 | A restore made separate requests for each small chunk, and relocation multiplies those by the host count | 6 to 18 s for 8 MB on S3 | Fixed: chunks at most 16 KiB apart share a read of up to 1 MiB. With 600 tables, 4.9 and 6.9 s became 1.6 and 1.5 s. Other limits and large tables were not measured |

| Revision | Run | Faults | Commits | Violations |
|---|---|---|---|---|
| `d4f2cbb` | Seeds 27 to 31 with `--features`, 5 hosts | 80 | 469 | 0 |
| `81ad593` | 4 hosts and a spare on loopback, no fault handler, relocation, commits and export on S3. Also a paused S3 server and the loss of all disks | 14 | 42 | 0 |
| `81ad593` | The same hosts with their own disks, the grid route, 8 KiB send buffers, `exchange_bits`, clipping and evaluations | 12 | 40 | 0 |
| `51ceb94` with the fix of finding 13 | Seeds 8 and 9 with chosen scenarios, and seed 32 with `--features` | 33 | 188 | 0 |
| `95f42a6` | Seeds 7 and 8: a killed worker and coordinator, a restart and the export | 8 | 29 | 0 |

- Seed 33 first ended at its start: the campaign's own send buffer patch lacked a default argument.
  With that fixed, it had 12 faults, 95 commits and no violation.
- The loopback runs used a host timeout of 6 s and a script that is not kept. Without a fault handler,
  compiled tasks do not return to the interpreter, which the campaign cannot cover.
- On `81ad593` the four injected bugs were caught. 16 hosts on the grid route, with 8 KiB send and
  16 KiB receive buffers, ran 500 steps of a 60,000-row `marketplace` with the reference's digest and
  no recovery.
- `test_task_order.py` failed for 4 of 5 edges that were removed on purpose. The fifth, from
  `gradients_accepted` to `install_replicas`, is implied by other edges.

### Fault tests that changed since 0.2.0

| Change | Verdict |
|---|---|
| The injected-bug tests and `check_faults.sh` after a rename | Broken: a stale option and a stale directory. Repaired |
| The long-bag tests | Failed at import. Repaired |
| The mesh's tests became the engine's | Weaker: they lost the repeated message, the send that outlasts its exchange, and the abort on the direct route and at a second peer. Restored |
| A finished peer may disconnect; blocks are freed after a failure; random frame lengths on the mesh | Not restored. A closed connection now ends the generation, the engine's heap is freed as a whole, and frames are no longer reassembled |
| Stops and snapshots with relocated rows | Stricter: exact steps, and the reference's evaluation |
| A slow host at a heartbeat age of 3.9 s | As strict: a plan is searched, and training does not pause |
| A restart after `stop` needs `resume`; a rewritten text file is listed again; clipping uses one norm per step | They follow intended changes |
| The commit cost excludes noise | Removed with that subtraction, and not restored. It affects only the interval |

## Release 0.4.0

Commit on failure, local rollback, deferred repair, hand-over, adoption and the relays of the grid were
new. A model that had written none of them read the recovery code and ran two passes, the second on the
finished code (`7a2fd34`). Neither reading nor the runs found a defect of the product. Two checks were
wrong.

Besides P1 to P5, the promises were: a commit survives two lost disks and a power loss on all;
redundancy is whole at the first commit after a loss; any number of leaving hosts count as one loss and
exit with status 75; a corrupt replica reaches no commit; a replaced coordinator commits nothing; and a
job that lacks files waits and names them.

### Checks that were wrong

| Report | Cause | Replacement |
|---|---|---|
| P1 and fencing: generation 47 started at step 6813 after 48 had committed 6898 | The coordinator was paused during the restore. It resumed, started its own host, and was refused 35 ms later. No protocol can prevent that event | A late generation is dated just before its successor, and checked there, only if it is incomplete, finishes no step, and its hosts missed the successor |
| P5, seed 730: no generation with all 6 hosts within 150 s | An earlier blocked fsync had made one host a disk straggler, which stays out for 5 minutes. The other five kept committing | That scenario restarts a penalized host, as the slow-host scenario does. The same seed then passed, with the same penalty |

[test-changes.md](test-changes.md) has the independent verdicts on both.

### Separate machines

Three jobs at a time ran on 8 virtual machines of 2 cores, each with 2 workers per host and its own
single-member etcd on a ninth machine. A job had 54 MB of weights, a batch of 1,000 and a progress
timeout of 20 s. The plans were relocation with a dedicated coordinator; the grid route with hot rows,
early replies and parity; and column shards with a coordinator and a standby.

Each job drew a fault every 11 or 13 s, without waiting for the recovery from the previous one, so some
faults hit starting agents. Only disk losses were spaced, by 45 s and two commits. The faults of whole
machines came on top and hit all three jobs.

| | `c6419d8` | `2e98d78` | `7a2fd34` |
|---|---|---|---|
| Drawn faults | 117 | 116 | 203 |
| Power loss on one machine, and on all 8 | 2, 2 | 1, 1 | 2, 2 |
| Partitions of machines; etcd suspended for 12 s | 0; 0 | 2; 1 | 2; 1 |
| Two machines destroyed at once: seconds until training starts | | 4.4 to 6.2 | 4.8 to 5.4 |
| Generations, adoptions, hand-overs | 119, 5, 8 | 100, 7, 10 | 196, 18, 13 |
| Commits, all with the reference's digest and sample count | 322 | 336 | 576 |
| Longest time between two commits, around a power loss on all | 48 s | 53 s | 46 s |

| Drawn faults | First two runs | `7a2fd34` |
|---|---|---|
| Workers killed or crashed | 80 | 81 |
| Agents or the coordinator killed | 43 | 36 |
| Second fault in the undo, the commit after a failure, or a restore | 35 | 24 |
| Suspensions | 20 | 21 |
| Partitions | 30 | 19 |
| SIGTERM to 1 to 4 hosts, mostly with deleted disks | 20 | 15 |
| One or two hosts silently lost with their disks | 5 | 7 |

No agent exited by itself or printed a traceback. With three or four hosts unreachable, the jobs named
the missing files, and continued from the reported step when hosts returned.

### One machine

The runs shared 32 cores with other work, at a load of 10 to 120.

| Jobs | `c6419d8` to `2916f69`: jobs, faults, commits | `7a2fd34` |
|---|---|---|
| Random, with `--features`, seeds from 701 and from 801 | 14, 372, 3,729 | 12, 327, 2,042 |
| `commit.url` on a shared directory | 2, 44, 648 | 1, 22, 145 |
| Schedules from reading, on 7 hosts | 4, 195, 914 | 2, 99, 354 |
| 8 hosts with `--coordinator-hosts 2`, with faults during adoptions | 2, 47, 612 | 4, 97, 838 |
| A flipped replica bit, then a killed worker | 3, 90, 99 | 2, 60, 66 |
| `fail_during_commit_on_failure` with `commit.pre_images = true` | | 2, 43, 139 |

The only violation was that of seed 730. The schedules from reading were:

- Two lost disks, and two more right after the first commit, which could be a commit on failure.
- A lost disk right after the last leaving host has exited.
- All hosts replaced by empty ones in two waves, with staggered notices.
- SIGTERM to four hosts while they start after a power loss on all.
- A power loss on all at the head update of a commit on failure, with an emptied etcd or two lost disks.
- Six worker kills within 3 s, and a worker kill while another host is suspended.

In the first pass, `fail_during_commit_on_failure` never reached its second fault. Most jobs that drew
it had `no_pre_images` and rolled back. Only the counts by kind showed that, hence the last row. The
scripts of the added schedules and of the separate machines are not kept.

## Release 0.4.0: local snapshots, repair by copies and joins

Local snapshots, the finished step after a killed worker, repair by copies, joins in rounds and the sums
at the grid's relays came after `7a2fd34`. A model that had written none of them read the recovery code,
but not that of the relays, and ran two passes. The second was on `61d5249`. No run violated P1 to P5.

The further promises were: the same disks resume from their newest common snapshot; a corrupt, stale or
missing snapshot only costs a replay; no snapshot contains a step that read a corrupt replica; the first
commit after a loss survives any two more; and an agent that gets SIGTERM while it starts hands over its files.

| | Finding | How it showed | State |
|---|---|---|---|
| 14 | If one more host was ready at a restart, the job waited for the member with the snapshot, then planned for all hosts and so discarded every snapshot | On separate machines: ten members had step 443, and eleven started at 417. No check failed; it showed in a timeline | Fixed: the members resume first. `restart_with_new_host` fails without the fix |
| 15 | That fix also deferred a join for which training had just stopped, because heartbeats still named the snapshot that the stop's commit had replaced | 7 wasted stops in a row with the handler's estimate of 20 s per snapshot, and one without it | Fixed: only a restart defers a join. The scenario counts the stops |

By design, a new host still displaces a snapshot that saves less time than its join would take.

### Checks that were wrong

| Report | Cause | Replacement |
|---|---|---|
| Fencing, seed 904: a hung worker survived | A join that was planned before the worker stopped started after it, and was taken for the rollback. The check ran after 2.8 s, before the host timeout | It waits for a generation that is planned after the stop |
| The injected prefetch bug was caught as P5, not P4 | The job resumed at step 98 of 101, so the shifted reader met the partial batch and every generation failed | Near an epoch's end, it shifts by an epoch |
| P5: no join within 150 s, after the fix of finding 14 | The handler valued snapshots at 20 s even if none existed | It values only those that exist. That exposed finding 15 |

### Separate machines

Eleven virtual machines of 1 core ran three jobs of 36 MB of weights, and a twelfth ran etcd and
SeaweedFS. Each job drew a fault every 19 or 21 s, without waiting for the previous recovery.

| Job | Settings |
|---|---|
| Pooled | Row shards on the grid with 7 to 11 hosts, Adam, parity, 2 workers |
| Relocation | 8 members, 2 spares and a dedicated coordinator, `exchange_bits = 12`, `pre_images = true` |
| S3 | `commit.url`, the grid with deduplication, hot rows, early replies, `exchange_bits = 16`, a spare |

All took a local snapshot every second. The handler made every join request commits, except on `7567083`,
and made the first two jobs wait for restarts. Beside them, a short job on five machines exported to S3
every 110 s, with a fault in its final evaluation or export. S3 was suspended or refused connections for
25 s in every 120 s.

| | `7567083`, `0d2e3a0` | `61d5249` |
|---|---|---|
| Drawn faults, with second faults | 230 | 196 |
| Power loss on one machine, on three, and on all | 2, 0, 3 | 1, 1, 3 |
| S3 outages | 12 | 11 |
| Generations; resumed from local snapshots | 171; 18 | 163; 25 |
| Stragglers acted on | 1 | 5 |
| Commits, all with the reference's digest and sample count | 242 | 291 |
| Exports with the reference's digest | 13 | 12, which also passed `verify` |
| Longest time between two commits | 171 s | 118 s |

The second pass had 30 restarts of 1 to 11 agents, of which 8 had corrupt and 7 stale snapshot files, and
5 more faults during the resume. Five times, two disks were lost and two more right after the first commit.
The S3 job lost all disks five times. The longest gaps are overlapping faults: a restart of all 33 agents
takes about 45 s on one core each. These runs say nothing about recovery times.

No agent printed a traceback. One that started on a full disk without a state directory exited with
status 75 and named the file, six times, until space was freed.

### One machine

The runs shared 32 cores with other work, at a load of 5 to 180.

| Jobs | `7567083`, `0d2e3a0`: jobs, faults, commits | `61d5249` |
|---|---|---|
| Random with `--features`, seeds from 901 and from 1001 | 13, 311, 2,049 | 14, 336, 2,359 |
| Repairs, in the first pass mixed with the other directed scenarios | 8, 261, 1,121 | 2, 32, 53 |
| Joins | 3, 75, 878 | 3, 54, 645 |
| Snapshots | 3, 40, 71 | 2, 29, 70 |
| The grid on 10 hosts | 2, 36, 477 | 2, 36, 503 |
| Bursts of killed workers | | 7, 126, 118 |
| Flipped replica bits, three lost hosts, pair partitions | | 3, 39, 137 |
| Workers of `train` killed while running, without a fault handler | 4, 487, 471 | 2, 105, 102 |

- After 20 repairs, all hosts lost power and the commit was restored without each pair of the remaining
  disks. That is stricter than losing one random pair, and takes seconds.
- The suite's steps are short, so its random kills probably meet idle workers. The last row used rows of
  128 and 256 floats, and waited until a worker was runnable. About 564 of those 592 kills kept all rows in
  memory. That script and those of the separate machines are not kept.
- `pytest tests/fault_injection` passed on `61d5249`, with all five injected bugs caught.

## Not covered

Clock skew, TLS, warm starts, and an injected bug in the metadata
store's comparisons. The campaign itself has no spares and no S3. For 0.3.0, neither the whole of
`check_faults.sh` nor this check on separate machines was run.

For 0.4.0, the checks had at most 11 hosts, small tables and no invalid rows, so they never reached the
probes and heartbeat relays of large clusters. They did not run `check_faults.sh` as a whole, and did not record
whether a micro-batch was passed between hosts at a fault. A plan change without a change of hosts was not
forced. On separate machines, `61d5249` met no etcd fault, no partition of whole machines and no destroyed
machine: disks were deleted, and partitions cut one job's ports.

## 65 and 132 agents on one machine

On `52c2b07`, unchanged agents with one worker each shared 8 cores and a real etcd, while other work ran on the machine.
Each size ran once. They trained for five minutes without a fault, and no host was removed. Then they lost the coordinator and a tenth
of the hosts with their disks. The last commit had the reference's digest.

| Agents | From a loss to the next commit | Last step |
|---|---|---|
| 65 | 6 to 11 s | 2,168 |
| 132, one of them a dedicated coordinator | 13 to 16 s | 988 |

- The tenth of the hosts was lost in pairs, each after the next commit, because a commit without `commit.url`
  survives only two lost disks. Their loss at once, with `commit.url`, was not run.
- The script is not kept. It compared only the last commit with `shardembed reference`, and checked that the reported
  steps never decreased and that no agent printed a traceback.

## The whole script

`check_faults.sh` first ran to its end on `dddb62f`, with 7 parallel jobs, 1,228 faults, 9,473 commits and no violation.
The result of an earlier run was lost after 14 of its 16 stages had passed. Two runs took 27 and 35 minutes on 32 cores that also ran other work.

On revision `957f2a7`, during the fixes of 0.4.1, all 16 stages of `check_faults.sh` passed, with 1,226 faults and 8,168 commits.

On revision `61d5249`, before release 0.4.0, every reported commit had the reference's digest and sample count,
no generation trained below a reported step, and every job resumed.

| Run | Faults | Commits |
|---|---|---|
| One machine: 14 random jobs with `--features`, and the directed, snapshot, repair, join, grid and killed-worker stages | 652 | 3,885 |
| `train`, with SIGKILL to a worker that is running | 105 | 102 |
| 11 virtual machines of 1 core, three jobs at a time for 24 minutes: the grid, relocation, spares, `exchange_bits`, pre-images and `commit.url` on S3 | 196, and 5 power losses and 11 S3 outages | 291 |
| The same machines: 12 short jobs, each with a fault in its final evaluation or export to S3 | 12 | 12 exports pass `verify` |

Those runs missed the bugs that [0.4.1 fixes](../../CHANGELOG.md#041).

## Early row updates and the features of 0.5.0

On `b1ba0108`, `fe932e35` and `6b19c2ef`, 23 jobs of 4 to 10 hosts had 267 faults, 2,777 commits and no violation.
They ran two at a time on 4 cores of a busy machine. Of those jobs, 20 had `block16`, 18 dynamic tables, 18 repeated bags,
9 a compiled model, 7 no pre-images and 5 a Delta table. Of the faults, 27 were NaN, and 7 were in the final evaluation, 4 of them before the
last commit was reported. The whole of `check_faults.sh` was not run: only its stages `preemptions` and `nan`, and two jobs of `compiled`.

- A worker that was killed just after another host's NaN tested little: in most runs the NaN had already ended the job, so
  nothing was undone. Now the worker that would send the summary pauses, and is killed 0.2 s later. With the injected bug
  `no_undo`, the first such fault gives a commit with a wrong digest.
- `mlp` and `deepfm` reach `worker.gradients` after their check for NaN. The injected NaN then ends the job
  as a row that is out of range. Only a PyTorch model tests the report in the summary.
- Seed 3 of `preemptions` had failed on `3d7f8ce7`, because a power loss brought back the deleted filler of a full disk.
  An fsync after the deletion ends that, but also makes an agent's unsynced rename durable, which would hide a missing fsync.
  So the filler is deleted again after the power loss. All three behaviors were reproduced on a loop device without an agent.

## Relays, paced commits, listing files and preloads

The suite's jobs never reached these mechanisms: relays of calls need 32 agents, a listing file 1,001 input files, a relay's
part 32 KiB, and no commit is paced for 10 minutes after a fault. Features now lower those thresholds, and the scenarios
wait for a fault point inside the mechanism. A client polls `status`, whose replies are checked like commits.

The jobs ran two or three at a time on 4 cores, with a load average of 25 to 100 on the machine's 32.

| Job | Revision | Faults | Commits |
|---|---|---|---|
| Relays of calls, deleted and corrupt listings, `stop`, `export` and `predict` | `b31e0263` | 18 | 88 |
| Faults and notices during paced commits, with relocation | `b31e0263` | 12 | 71 |
| `commit.url` on S3, with paced commits, outages and the loss of all disks | `b31e0263` | 11 | 43 |
| A spare that preloads | The same, with the first two fixes below | 29 | 99 |
| 9 hosts on the grid: relays that fail between parts, flipped bits, a lost rack | The same | 10 | 41 |
| `dcn_v2` with dense parts and rotated workers: kills in tasks, a flipped bit, NaN | The same | 9 | 22 |
| Two random jobs, one of them on S3 | `ffd77a63` | 34 | 192 |
| 9 hosts: a lost rack and two spot waves, each during a paced commit | `ffd77a63` | 3 | 37 |
| Two jobs with a spare that preloads | `ffd77a63` | 34 | 114 |

Every commit had the reference's digest and sample count, also in the three jobs that the first defect ended. `tests.simulation`
passed 9 rounds of faults with 40 agents, which use relays without a lowered threshold.

- **A heartbeat ended its agent with an `IndexError`,** in those three jobs. The new commit interval made heartbeats read
  `live_bytes`, which `begin_snapshot` extends only after it has raised the dirty version. Any commit could meet that.
  The first guess was the sweep's helper threads. The agent printed no traceback, so the suite's handler now stores them.
  The tracker's lock was no option: a sweep holds it, and a heartbeat must not wait. The read is now consistent without it.
- **The listing file was written without the manifest's detours.** A coordinator with a broken link to one of three
  members could not commit. Reading the writer showed that, and a test of the checkpoint layer confirmed it.
- **A restore waited for a spare's preload until the progress timeout** of 20 s, once in 32 preloads. The member had been paused
  between a commit's head and its view. The preload so got the previous head, whose retired files only that member still had, and
  read them as a last resort. A preload now reads nothing from absent hosts. In `pause_member_before_view`, two of three
  recoveries took 21 s before, and each of five takes at most 0.5 s. Publishing the new head to preloads before its views would keep
  their gain in this case, but `confirmed_head` also means that the commit is reported.
- One commit on failure spent 13 s in the workers' setup, and another 1 s. The load is the likely cause, but that is not shown.

Not run: the whole of `check_faults.sh`, a notice with slow sources on real links, and the replacement of several slow hosts.

## A client's record

The stage `clients` is one job of 9 hosts, with dynamic tables that evict in every step, `block16`, a compiled `dcn_v2`, repeated bags, and
a Delta table that is appended to and compacted every 15 s. Racks are destroyed and partitioned, half of the hosts are revoked, and all lose power.
`client/events.jsonl` has each command with its reply. These promises of the brief and the manual apply to it:

| Promise | Check |
|---|---|
| P1: a reported step is durable, and never undone | No generation starts below a step of an event or of `status`. `export` from the disks of 7 hosts has at least the reported step |
| P2: each sample once, from the snapshot of the job's start | The sample count and digest of every commit equal those of the original Parquet rows |
| P3: replicas equal their owners | Only through the digest, since a different replica changes later steps. The stage `directed` flips their bits |
| P4: the reference's bits, whatever the faults | Every commit, the evaluation, the summary and the export. The output of `predict` and `evaluate` for an export during a recovery, and for the final one |
| P5: training resumes with all shards | A new commit within 150 s of each fault, with one host per index |
| A third of the hosts can be lost, and again once `status` states the tolerance | `destroy_rack`, `destroy_racks_in_turn` |
| A partitioned rack does not stop the others | `partition_rack` |
| Any number of hosts can leave with a notice | `revoke_half_with_notice`. Each agent exits with status 75 |
| `stop` returns after its commit, prints that step, and `resume` continues it | `stop_during_fault` |
| `status` shows no older commit after a change of the coordinator | The order of all replies without `min_committed_step` |
| Admissions and evictions do not depend on faults | `dynamic_tables` of `status` and of the summary equal the reference's |
| A lost host does not prevent the export, which passes `verify` | A host is killed during the final export |

Warm starts, the quality gate, serving exports, deadlines and slow hosts are not in this job.

- **The earlier client had no token.** `status` so got no reply from a coordinator, and returned only etcd's lower bound. The checks of
  the previous section passed on those replies. A job now fails unless a coordinator has answered.
- The first check of `dynamic_tables` required the counts of `committed_step`. One of 33 replies had those of the next commit, whose head was
  stored but not yet reported. The manual promises the last commit's counts, so the check accepts these two.
- The first attempt did not train within 150 s: 9 agents compiled the same kernels on 4 shared cores for 130 s. The script now compiles them first.
- Seed 111 of `thresholds` met two progress timeouts in the workers' setup, which needs 0.07 s of CPU. The first guess was a kernel that each
  worker loads. Both coincided with the start of another job's agents on the same 4 cores. Those have niceness 0, and workers 10, so a worker got almost no
  CPU. That may also be the unexplained setup of 13 s above. Later runs gave each job its own session, and so an equal share of the cores.
- `lose_storage_at_end` began its input outage at the `Evaluate` command. The final evaluation now overlaps the last commit, so it had
  read its input by then, and the job finished without meeting the outage. The outage now begins at that evaluation's first read.

## Release 0.5.0

The jobs of `check_faults.sh` ran with their seeds and options from one queue, three to every 4 cores, beside the test suite.
The load average was 50 to 200 on 32 cores, and a job took 1 to 15 minutes. The time did not suffice for all 83.

| Revision | Jobs | Faults | Commits | Failed jobs |
|---|---|---|---|---|
| `e09ef2c9` | 10 | 128 | 602 | `thresholds`, from the lack of CPU time above |
| Between that and `c2dd5510` | 2 of `clients` | 14 | 144 | Both: the kernels' compilation, and the first check of `dynamic_tables` |
| `b8e36449`, with the new client | 21 | 340 | 3,044 | `storage`, from its outdated scenario |
| `f8d188f4` | 4 | 54 | 255 | None |
| `a8fae373` | 44 | 811 | 7,243 | None |

No commit had a wrong digest, and no job showed a defect of the product. The suite did not find the [deleted load](kernel-compilation.md#loads-that-llvm-deleted),
since it ran only with AVX-512, and its tables have 32 columns.

## Before release 0.5.1

On `6e2ba692`, all 82 jobs of `check_faults.sh` ran once and passed, with 1,579 faults and 12,866 commits.
Its stage `pytest tests/fault_injection` passed too, with all six injected bugs caught. No job was repeated, and no scenario, limit or seed was changed.

The script itself was not the driver: its three sequences have no common limit on parallel jobs, which 9 cores need. Its command lines were recorded through `PYTHON`,
and split into one process per seed. One queue ran those, three to eight at a time, each in its own session. That took about 105 minutes, at a load average of 40 to 780 on the machine's 32 cores.

| Stage | Jobs | Faults | Commits | Longest job, s |
|---|---|---|---|---|
| `clients` | 1 | 14 | 160 | 856 |
| `compiled` | 4 | 49 | 463 | 381 |
| `control-relays` | 2 | 24 | 127 | 537 |
| `directed` | 3 | 39 | 141 | 232 |
| `dynamic-tables` | 7 | 86 | 630 | 400 |
| `features` | 7 | 120 | 647 | 485 |
| `grid-37` | 1 | 18 | 224 | 611 |
| `grid-40` | 1 | 18 | 268 | 658 |
| `grid-relays` | 1 | 6 | 20 | 167 |
| `joins` | 3 | 54 | 932 | 638 |
| `killed-workers` | 7 | 126 | 94 | 68 |
| `locations` | 2 | 30 | 390 | 493 |
| `members` | 2 | 29 | 541 | 585 |
| `nan` | 2 | 10 | 95 | 206 |
| `preemptions` | 3 | 27 | 289 | 403 |
| `racks` | 2 | 26 | 785 | 708 |
| `random` | 14 | 562 | 4,525 | 893 |
| `repairs` | 2 | 32 | 80 | 491 |
| `shared-storage` | 2 | 34 | 504 | 409 |
| `single-hosts` | 3 | 54 | 345 | 543 |
| `snapshots` | 2 | 29 | 189 | 534 |
| `spares` | 3 | 77 | 341 | 366 |
| `spot` | 2 | 16 | 418 | 480 |
| `storage` | 3 | 57 | 518 | 523 |
| `thresholds` | 3 | 42 | 140 | 673 |

- No job met a [reused process ID](tests-under-load.md#a-reused-process-id), whose fix has a unit test.
- That revision's check of `status` still accepted the [counts of the next commit](../bugs/status-counts-of-unreported-commit.md). With the fix and the exact check, one more job
  of 5 hosts passed (seed 7040, 5 faults, 21 commits), in which 7 replies had counts.
- Later changes to the selection of runs, the adoption and the memory budget did not run in this campaign. Nothing of the manual's [list of untested cases](../../docs/fault-testing.md#not-tested) was added to it.
