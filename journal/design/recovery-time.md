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

## Seconds lost, by cause

The pause is a fraction of what a fault costs, so `benchmarks/multihost/recovery_time.py` now measures the lost training
time, and splits it. The targets, with 2 GB of trained rows per host at 5 Gbit/s: 15 s for a destroyed host with a spare
and 20 s without, 8 s for a restarted agent, and 5 s for a join. [Fault testing](../../docs/fault-testing.md#recovery-time) has the results.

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
