# Recovery time

**Problem.** At 2 GB per host, training should resume 3 s after a worker crash and 10 s after the loss
of a host. It took 3.1 s and up to 12.8 s, and the first step another 1 to 3 s.

## The benchmark was wrong first

Its fourth host joined late and got no shards, and each fault met other files. Now one run makes a
commit, and every fault hits a fresh run that resumed from it.

## Roofline

Four hosts on one machine roll back 1.09 GB each. Changed rows are spread over all chunks, so all
4.3 GB are read: 1.1 s at the 3.9 GB/s of the shared disk on a good minute, 2.9 s at 1.5 GB/s. Decoding,
placing and hashing take 2 core-seconds per host, or 0.5 s. After a loss each survivor also receives
0.4 GB (0.65 s at 5 Gbit/s) and touches about 1 GB of new memory, at 1 to 2 s per GB and core on these
virtual machines. Detection is 3.1 to 4.3 s and was left alone.

## Changes

`perf` showed the cores 80% idle in the restore, and half of the first step's CPU time in page clearing.

| Change | Its own gain |
|---|---|
| Direct reads into huge pages. The device takes 254 segments per request, and a chunk had 370 | 1.7 to 3.9 GB/s in a microbenchmark; rollback 2.9 to 1.8 s |
| Keep the free step buffers when the plan is unchanged, instead of returning them to the system | First step after a worker crash 1.2 to 0.45 s |
| Initialize new shards and touch the snapshot buffer while chunks are read | Not separated. With the first change, a resume took 6.1 to 12.4 s instead of 10.2 |
| Hash a shard when its last chunk is placed | Overlaps a phase of 0.25 to 0.5 s; not measured by itself |
| After a loss, keep the growing buffers, and reserve twice the snapshot buffer's addresses | On separate machines, the slowest host's load 3.6-6.6 s to 3.4-4.5 s |

Rejected: keeping the commit file in the page cache. It reads at 44 GB/s, but filling it costs 0.8 to
2.7 core-seconds per GB and commit. An undo log in memory would nearly double the shards' memory.

## All runs

Seconds until training starts, and in parentheses until the first step is done. fault-campaign.md
has those of `b2c5ea9`.

| One machine | Worker crash | Host death | Coordinator death |
|---|---|---|---|
| `7f6d510` | 3.1 (4.4) | | 7.8 (10.1) |
| First three changes | 2.2 (2.7), 2.1 (2.7) | 8.2 (9.3) | 7.5 (8.6) |
| `6922f54`, with 30% to 39% CPU steal | 3.5 (4.9), 3.3 (4.1) | | |

| Separate machines, `f1cda39` | |
|---|---|
| Worker crash | 2.2 (3.1), 1.7 (2.7), 1.4 (2.6) |
| Host death; hang; partition | 9.8, 9.2 (10.7); 8.9 (11.6), 7.8 (10.5); 11.6, 8.3 (11.2) |
| Coordinator death; hang; partition | 9.7 (12.4), 9.4 (11.0); 9.2, 9.2 (12.2); 10.5 (12.2), 9.7 |

Where the parentheses are missing, the first step had not finished when the run ended, 12 to 13 s after
the fault.

**`b2c5ea9` is slower on one machine than the second row, and misses the targets there.** Its rollback
read 1.5 GB/s. I suspected the new buffer pool and opening the file for each read, but in alternating
runs all four ways to read gave 2.2 to 4.5 GB/s, depending on the minute. That does not exclude a
regression. The planner had also begun to choose relocation for this job: planning after a loss takes
0.8 to 1.2 s instead of 0.3, the guest pool 0.5 to 0.8 s, and the first step 2 s instead of 1.1. A resume
took 12 to 15 s. The machine was not quiet again in time for a comparison.

Next: plan while a silent host's timeout runs; keep the guest pool across plans; touch the step buffers
in parallel before the first step, which now does it serially (2 to 3 s after a start).

## Preloading, the undo log and planning ahead

The targets became 2 s to the first step after a worker crash, 8 s after a host's loss, and 2 s for a
join. The runs are those of [commit-interval.md](commit-interval.md#adding-the-fault-rate): about 2 GB per
host, after five minutes of training, so the commit files are larger than above. Seconds to the first step:

| Configuration | Worker crash | Host killed | Host suspended | Join |
|---|---|---|---|---|
| Default (relocation), a spare | 10.7, 13.6 | 14.4, 30.4 | 34.9 | |
| No relocation, a spare | 8.9, 4.1 | 13.8 | 22.0 | |
| No relocation, no spare, no preloading | 7.8, 8.9 | 6.1, 12.5 | 21.0 | 9.6, 11.4 |
| The same with preloading and `commit.undo_fraction = 1` | 1.6; 2.7 during a join | 13.7, 12.8 | 28.8 | 9.1, 7.0, 8.6 |

**Only the undo log meets a target.** After shards or rows have moved, their committed values are in
other hosts' files, so a rollback reads them over the link, with all replaced versions.

- **The undo log** copies a row before its first write after a snapshot. The slowest rollback took 0.6 s
  instead of 6.6 to 7.4. It is off by default: it doubles the memory of the shards, does not cover
  relocated rows, and a new plan allocates and touches it again, which is the probable cause of about
  5 s on every host.
- **Preloading** moved 5.2 to 7.7 s of a joining host's load out of the pause. Running it together with
  the undo log was a mistake, since those 5 s hide its gain. The slowest host's load exceeded the median
  by 1.1 to 2.3 s, against 7.3 and 9.1 s without preloading. On 252 hosts a join paused 6.6 s.
- **Planning while a timeout runs** begins after half of it. The restore after a member's suspension
  began 0.2 s after the pause, against 0.4 to 1.0 s where nothing was planned ahead.
- **A recovery waits** up to the restart timeout for members whose agents are already back, so that
  their shards need not move. Not measured by itself.

Next: skip chunks whose rows a later segment replaces; keep relocated rows in their slots in a rollback;
keep the undo log's memory across plans; spread a lost host's shards even when a spare exists.

## Release 0.4.0 on separate machines

With release 0.4.0, `run_faults` gave these times for `marketplace` on 8 separate machines of
2 cores, with links of about 145 MB/s. They do not include the hand-over's
[verification of the remaining hosts' pieces](../../docs/operations.md#leaving-hosts), which 0.4.1 added.

| Event | Per host | Result |
|---|---|---|
| SIGTERM to one host | 2 GB | It exits after 6 to 18 s, depending on the uncommitted steps. No step is replayed. If it restarts after 2 s, training pauses for 21 to 27 s |
| SIGTERM to four hosts | 1 GB | Their files are handed over after 16 s. No step is replayed |
| A host is suspended for 20 s | 2 GB | The generation continues |
| An agent is killed and restarted | 2 GB | Its local snapshot is loaded and committed. The first step follows after 22 to 31 s, then the replay |
| A host joins | 2 GB | 4.1 to 5.5 s pass between two steps. The commits before that lose 19 to 26 s in all, the pause and the repair included |

## Seconds lost, by cause

The pause is a fraction of what a fault costs, so `benchmarks/multihost/recovery_time.py` now measures the lost training
time, and splits it. The targets, with 2 GB of trained rows per host at 5 Gbit/s: 15 s for a destroyed host with a spare
and 20 s without, 8 s for a restarted agent, and 5 s for a join. [Fault testing](../../docs/fault-testing.md#recovery-time) has the latest results.

Unless a figure below names other machines, it is of a half-size model on a busy AMD EPYC: 4 hosts of one core, 1 GB each,
2.5 Gbit/s, single runs.

### Bounds

| Phase | Bound for 2 GB on 2 cores | From |
|---|---|---|
| Detection of a silent machine | 4 s | The host timeout |
| A spare's load | 2.7 s | 1.7 GB of files on its link |
| A load from the own disk | 1.6 s, or 3.3 s into pages that the hypervisor has to back | 1.6 CPU-seconds per GB, plus 1.7 for such pages |
| A rollback | 0.8 s | 0.8 CPU-seconds per GB if 1% of the rows are in the oldest file, whose chunks are then all read |
| An agent's start | 3.3 s | 0.5 s until the template starts, which needs 1.0 s for `import torch`, 1.0 for its kernels and 0.8 for the rest |
| The repair | 2 to 3 s of training | 4 to 5.5 CPU-seconds on the busiest host, which receives 2.6 GB, or 4.2 if it was a spare |

### Changes

| Change | Its own gain |
|---|---|
| `Begin` does not wait for a preload. Only that host's own load does, after its mesh and its part of the slot assignment | On 58 machines, a spare's load of 13.9 s had preceded the survivors' restore of 6.0 s. They now overlap. Not measured again there |
| A spare preloads from 2 s of silence, not 4, and reads no piece of the silent hosts | 2 s, and a hedge of 1 s per silent host, by calculation. The host's return now cancels the load |
| All members preload while a restarted agent's workers start | The restore itself takes 0.2 s instead of 1.2 to 2.5. On one core the restarted host gains nothing, since imports and load share it |
| Going back to a returning member discards the steps without it | The commit on failure took precedence, so the job paused, continued without the member, and let it join: 16.8 s until all four trained. The remedy was not timed by itself |
| A commit's repair lets the copies from the wait finish | Its first request had canceled them, and with them all their bytes. The test counts the downloads; not timed by itself |
| [Cuts of lost shards by the predicted rate](plan-repair.md#choosing-the-cuts) | See there |
| The sample loader starts before the commit on failure | Not measured by itself. That first step took 0.9 s instead of 0.2 |

### Not built, or without gain

- **A faster loader.** Its profile is flat. CPU seconds per GB: reads and checksums 0.28, decoding 0.17, hashes 0.27, copies 0.15,
  seeding 0.13, page tables 0.15, Python 0.4. Fusing kernels might save a fifth, and the link is slower already.
- **Loading the template's kernels in a thread beside `import torch`:** 2.5 to 3.1 s instead of 2.3 to 2.7, in four alternating pairs.
- **Rolling back during the wait for a silent host.** It would hide 1 to 2 s, but destroy the rows with which the generation
  continues if that host returns. Saving them first costs a returning host a restore and a commit. The wait therefore runs only
  what changes no row: the plan, the spare's load and the repair.
- **Prefaulting the survivors' new shards during the wait** would save 0.6 s on these virtual machines, and nothing on others.
- **Waiting for an agent that has exited.** The restore without it is beside the critical path, which is that agent's own start and load.
- **Reading single rows in a rollback.** A row costs a page of 4 KiB, so this gains only below about 3% of changed rows. With 31 GB per
  host, reading all chunks takes over 10 s. Copies of the committed rows in memory would remove that.

### Wrong guesses

- That slow reads needed hedging. They are hedged already; the 13.9 s above were mostly page faults.
- That the rate of a host count without a quiet period could be taken from its median step. A repair slows half of those steps,
  which hid most of its cost. The benchmark falls back to the lower quartile, and the published runs have a quiet period for each count.
- That 50 s after the first commit of all rows are a quiet period. They were slower than later steps, so most runs have a negative
  remainder, of up to 15 s per fault. A later quiet period should follow the schedule too.

### Result

Mean seconds per fault on a 32-core AMD EPYC, with 2 GB per host:

| Fault | Revision | Faults | Detection | Restore | Replay | **Their sum** | Lost, and its range | Link bound |
|---|---|---|---|---|---|---|---|---|
| Host destroyed, with a spare | `61bafb7` | 3 | 7.2 | 3.2 | 15.6 | **26** | 25 (21 to 31) | 2.7 |
| | `61bafb7`, overloaded | 5 | 6.7 | 4.9 | 13.0 | **25** | 24 (9 to 43) | |
| | 0.4.1, overloaded | 4 | 6.8 | 4.5 | 15.1 | **26** | 20 (7 to 42) | |
| Host destroyed, 4 to 3 | `61bafb7`, overloaded | 4 | 7.7 | 6.3 | 11.4 | **25** | 28 (18 to 37) | 0.9 |
| | 0.4.1 | 4 | 7.7 | 6.1 | 9.7 | **24** | 27 (12 to 40) | |
| Agent killed and restarted | `61bafb7` | 3 | 0.1 | 9.6 | 8.0 | **18** | 12 (6 to 21) | 0 |
| | `61bafb7`, overloaded | 4 | 0.3 | 16.6 | 10.7 | **28** | 26 (9 to 60) | |
| | 0.4.1, overloaded | 4 | 0.2 | 10.1 | 8.4 | **19** | 4 (-17 to 21) | |
| A host joins, 3 to 4 | `61bafb7`, overloaded | 4 | 0 | 1.6 | 0 | **2** | 1 (-5 to 7) | 2.7, during training |
| | 0.4.1 | 3 | 0 | 1.9 | 0 | **2** | 7 (1 to 10) | |
| A worker is killed | `61bafb7` | 1 | 0.2 | 1.5 | 0 | **2** | -6 | 0 |
| SIGTERM and restart | `61bafb7` | 1 | 0 | 7.5 | 0 | **8** | 6 | 0 |
| A suspension of 20 s | `61bafb7` | 2 | 18.3 | 2.6 | 3.4 | **24** | 19 (16 to 23) | 0 |

- **These runs show no gain over 0.4.1 for a lost host or a restart.** Its state directories were on a tmpfs, which favors it.
- In the *overloaded* runs, the virtual CPUs waited 459 s for the hypervisor, against 2 s in the others.
- The quiet periods lasted 50 s after the first large commit, and were mostly slower than later steps. *Lost* is therefore too low, by up to 15 s.
- The first fault after a quiet period cost the most, since commits are more frequent after faults.
- All 142 commits of `61bafb7` had the reference's digest. Those of 0.4.1 were not checked.

**The targets for a destroyed host and a restarted agent are missed, and the runs show no gain over 0.4.1.** Detection, restore and replay
add up to 25 to 26 s with a spare, 25 s without, and 18 to 28 s for a restart. The join's target is met within an uncertainty that exceeds it.
The comparison is weak: three clusters shared one disk, 0.4.1 used a tmpfs, half of the runs were overloaded, and none was repeated.

| Gap | Evidence | Next |
|---|---|---|
| Replay, 8 to 17 s | I had assumed 4. Commits followed each other after 8 to 35 s, and a repair delayed the first one after a recovery by 20 to over 35 s | Commit new steps before the repair of old files ends |
| Detection, 7 s instead of 4 | The wait is a quarter of the predicted cost, which includes the replay | It shrinks with the replay |
| Loads into a new process | 7 to 13 s for a spare, a joining or a restarted host in the overloaded runs, against bounds of 1.6 to 3.3. The shared disk and first-touch page faults were not separated | One cluster per disk, with counters of read bytes and faults |
| A restarted agent is ready after 8 s instead of 3.3 | Overloaded runs. Its preload shares the two cores, so it may delay the start by as much as it saves | Compare with and without that preload |
| A local snapshot after that preload | 7.7 s more in the one case that had both | Preload the snapshot instead of the head |

Spares that replace slow hosts do not preload. On 500 machines that pause was 16 s after the stop's commit.

## Release 0.5.0, without overload

Revision `71034bac` with the change of `6e5b76a2`, beside 0.4.1. [The manual](../../docs/fault-testing.md#recovery-time) has the commands.
The state was on a tmpfs, all memory had been touched once, and at most 26 of the 32 cores were in use. Each schedule ran once.
[piece-repair.md](piece-repair.md#a-shorter-repair) has the changes since the runs above.

| Fault | Seconds lost, 0.5.0 | 0.4.1 | From the start of training to the first commit, 0.5.0 | 0.4.1 |
|---|---|---|---|---|
| Destroyed, with a spare | 43, 39, 26, 29, 27 | 60, 5, 15, 18, 15 | 15, 13, 15, 14, 14 | 23, 21, 14, 16, 14 |
| Destroyed, 4 to 3 | 45, 16, 18, 8, 20 | 58, 12, 12, 19, 27 | 15, 17, 15, 14, 23 | 48, 18, 13, 12, 21 |
| Restart | 9, 7, 14, 14, 20 | 21, 12, 11, 9, 13 | | |
| Join | 7, 9, 8, 8, 11 | 5, 7, 2, 6, 8 | | |

The quiet rates were 4.94 and 4.17 steps/s in the runs with a spare. In the others they were 5.60 and 5.11 on four hosts, and 3.94 and 3.75 on three.
Each rests on 55 s and on two or three commits. The median step of 0.4.1 was 0.237 s in its quiet period with a spare and about 0.22 s later, which
explains its negative remainder.

**With a spare, a destroyed host cost more than in 0.4.1.** The faults came at a fixed spacing, so their phase was not random. The last four hit 0.4.1
within 5 s after a commit, and the first four hit 0.5.0 9 to 22 s after one. That may not be all chance: after three faults, its commits were 7 to 13 s apart,
against 7 to 10 s. A restart from a local snapshot counts a third in the fault rate, and 0.5.0 had two of those, against one.
Its three other restarts came within 6 s after a commit, so their shorter replay is chance too.

**The restart's preload shows no gain.** Training resumed 9.4 to 12.8 s after the kill, against 8.2 to 9.6 s in 0.4.1, which loads only after its
workers have started. The slowest three had first begun a generation with the spare, as 0.4.1 had in four cases. Why that load takes 5 to 9 s
instead of 3 was not found. Its nice value of 12 and the prefaulting beside it are the next things to vary.

| CPU seconds of an agent's start, on a busy machine | |
|---|---|
| The agent: command line, other imports, kernels | 0.4, 1.4, 0.25 |
| The template: command line and `import torch`, other imports, kernels, model | 1.4, 0.7 to 1.0, 1.25, 0.1 |
| The load of 2 GB, with page faults | 3.8 |

That is 4.7 s on two cores.

### Means, beside 0.4.1 and the targets

The table has mean seconds over five faults. Both releases ran at once, on separate cores of an idle AMD EPYC (family 25), with their state on a tmpfs.
*Lost* is measured against the quiet rate. *Other* has slowed steps, such as those of a repair, and that rate's error of up to 5 s.

| Fault | Release | Detection | Restore | Replay | Other | **Lost** | Range | Target | Link bound |
|---|---|---|---|---|---|---|---|---|---|
| Host destroyed, with a spare | 0.5.0 | 7.4 | 2.7 | 17.7 | 5.1 | **33** | 26 to 43 | 15 | 2.7 |
| | 0.4.1 | 6.6 | 5.1 | 12.8 | -2.1 | 22 | 5 to 60 | | |
| Host destroyed, 4 to 3 | 0.5.0 | 7.6 | 5.2 | 8.9 | -0.3 | **21** | 8 to 45 | 20 | 0.9 |
| | 0.4.1 | 8.4 | 3.9 | 14.5 | -1.0 | 26 | 12 to 58 | | |
| Agent killed and restarted | 0.5.0 | 2.5 | 8.3 | 3.4 | -1.5 | **13** | 7 to 20 | 8 | 0 |
| | 0.4.1 | 0.9 | 8.3 | 8.8 | -4.8 | 13 | 9 to 21 | | |
| A host joins, 3 to 4 | 0.5.0 | 0 | 1.2 | 0 | 7.2 | **8** | 7 to 11 | 5 | 2.7, during training |
| | 0.4.1 | 0 | 1.3 | 0 | 4.5 | 6 | 2 to 8 | | |

**All four targets are missed, and the runs show no overall gain over 0.4.1.** The replay depends on where a fault falls between two commits,
which five faults do not average out. The first destroyed host of each run cost the most, since faults shorten the
[commit interval](../../docs/operations.md#commit-interval). The reference reached 49 of this release's 88 commits, and all had its digest.

On revision `61bafb7`, a killed worker paused training for 2 s, SIGTERM with a restart for 8 s, and a suspension of 20 s cost 24 s.

### The bound of the replay

A commit of the 0.2 GB cost 1.0 to 1.35 s, inferred from quiet intervals of 20 and 27 s. I had assumed 0.5. With 1.2 s and a fault every 59 s, the best
interval is 12 s. It replays 6 s, plus 2 for the confirmation, and its commits cost 3 s more per fault than the quiet 5%. With 4 s of detection, 1 s of restore
and 3 s for the repair, a destroyed host then costs 19 s. Only cheaper commits can reach 15.

### Considered, and not built

| Idea | Reason |
|---|---|
| Local snapshots every 2 s after a fault | At 0.1 s each they cost 3 s a minute. They save about 4 s of replay, less the 1.2 s of the commit that follows their load |
| No minimum of 20 s between quiet snapshots | About 1% of the rate for 2 s per restart, which pays only with a fault every 200 s |
| A shorter wait for an unreachable host | The wait runs the spare's load or the repair. It ended 1.5 s after that load in two faults, and before it in three |
| A shorter prior than 600 s between faults | It would suit this schedule. [The simulated mean is flat](commit-interval.md#after-local-snapshots) |
