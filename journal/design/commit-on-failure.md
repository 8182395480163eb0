# Commit on failure

## Problem

Release 0.3.0 handled a killed worker like a lost machine. No memory was lost, yet the job restored
the last commit and replayed a whole interval: 196 s at 1 Gbit/s and 60 s at 5 Gbit/s, for
`marketplace` with 12 million rows on 5 hosts of 3 workers. The undo log of that release
([recovery-time.md](recovery-time.md)) only shortened the restore, doubled the shards' memory and
ignored relocation. It is deleted.

## Design

Let S be the lowest number of steps that any host has finished. Every host returns to S, the job
commits S, and training resumes when that commit is confirmed. The commit comes first because P5
says that training resumes from a commit. An update of step t waits for every host's summary of t,
which waits for that host's agent to finish t - 1. So only step S can have written updates, and only
steps S and S + 1 can have recorded moves.

### Moves: copy the vacated rows, or keep them

| Option | Cost | Result |
|---|---|---|
| Copy two steps' vacated rows in the agent | One more pass over every moved row, before the summary | Not built |
| Reuse a vacated slot only three steps later | Pools for three steps' moves: the memory that the copies would need | Chosen. Nothing is copied |

The delay has a second gain. A row that moved in step S needs no pre-image, since its old slot still
has it. That is 35% of the updated rows at 1 Gbit/s.

Three is the minimum, and `tests/training/test_undo_depth.py` gets a wrong digest with two. It needs
one agent that misses the end of a step while its workers go on, so the test forces that.

The managers' tables are not rolled back. Each host sends them its slots' entries, 4 bytes per slot,
and they check that every row has exactly one slot. A restore from slot maps uses the same path.

### Updates: with and without pre-images

With pre-images, each update task copies a row to a log and counts it before it writes it. Without
them, a host can only return to S if it had not begun the updates of S. Both are built.

One worker, 100,000 random rows of 128 floats out of 3 million, medians of 20 steps on a loaded machine:

| Copy | ns per row without and with it |
|---|---|
| Ordinary stores | 113 and 156; 116 and 160 |
| Non-temporal stores (chosen) | 102 and 132. One run under heavier load: 268 and 377 |

Whole runs differ by more than the effect. So one run switched the copy every 8 steps, without
commits, and each block with it was compared with its two neighbors. Medians, with a 90% bootstrap interval:

| Workload, hosts × workers, link | Step | Cost of always copying |
|---|---|---|
| `marketplace`, 5 × 3, 1 Gbit/s, relocating | 376 ms | 0.9% (-0.8 to 2.0) |
| `marketplace`, 2 × 3, 2 Gbit/s, relocating | 216 ms | 1.8% (-1.0 to 3.3) |
| `marketplace`, 5 × 3, 5 Gbit/s | 141 ms | 3.7% (2.5 to 5.1) |
| `marketplace`, 4 × 4, 5 Gbit/s | 140 ms | 4.7% (2.9 to 6.7) |
| `marketplace`, 4 × 4, 10 Gbit/s | 125 ms | 3.4% (3.0 to 3.7) |
| `marketplace`, 2 × 3, no limit | 151 ms | 6.7% (4.4 to 12.6) |
| `marketplace`, 1 × 7 | 83 ms | 7.5% (5.0 to 8.6) |
| `multihot`, `long_bags`, `narrow`, 2 × 3, no limit | 59, 118, 40 ms | 6.9%, 6.0%, 3.2% |
| `uniform`, 2 × 3, no limit | 177 ms | Too noisy: -3 to 12% |

The rows with 4 and 5 hosts ran two at a time on the halves of a 32-core virtual machine, with 12
million rows. The others ran on 8-core virtual machines with 4 million.

**Wrong guess:** that the copy is free while the link is the limit, because idle workers absorb it.
The first policy scaled its estimate by the workers' busy share, and predicted 1.5% where 3.7% was
measured. The copy costs about 4 GB/s per worker at any link speed. A slow link only makes the step longer.

The gain, with a worker killed every 13.4 s, 20 times, 3 million rows on one 8-core machine:

| Hosts × workers, link | Pre-images | Recoveries without a rollback | Steps/s under the faults |
|---|---|---|---|
| 5 × 1, 1 Gbit/s | Never | 6 of 16 | 1.10 |
| | On, by `"auto"` | 20 of 20 | 1.91 |
| 2 × 3, no limit | Off, by `"auto"` without its budget | 10 of 20 | 4.66 |
| | Always | 20 of 20 | 6.49 |

So neither variant is right everywhere, and a fault-free run may lose at most 2%. **`"auto"` copies
while its estimate is under 1.5% of the step.** After a fault that all hosts survived, it also copies
at a higher cost until it has spent 20 s, about what the next such fault would lose without it.
With 2 hosts of 2 workers and no link limit, the first of 16 kills then rolled back, and no other.

## Results

`python -m benchmarks.multihost.run_local_faults DIRECTORY --faults worker worker worker -- JOB ...`
with `marketplace`, 12 million rows, 64 files, 5 hosts of 3 workers, default settings. One job per
link speed, both at once on the halves of a 32-core virtual machine with one disk. The kills come
after 200 s, and then every 150 s. The policy had no budget after a fault yet.

| Link | Seconds from the pause to the next step | Steps replayed | Seconds lost in 150 s | 0.3.0 |
|---|---|---|---|---|
| 1 Gbit/s | 13.0, 12.3, 14.1 | 0, 0, 0 | 3, 3, 4 | 196 |
| 5 Gbit/s | 4.3, 4.1, 12.5 | 263, 0, 0 | 37, -14, -1 | 60 |

- At 1 Gbit/s less is lost than the pause takes, because the commit replaces a periodic one.
- **At 5 Gbit/s the first kill rolled back.** Pre-images cost 3.7% there, so `"auto"` does not keep
  them on. The losses are relative to the rate of the first 200 s, which the job later exceeded. The
  cause of the third pause's length is unknown: its commit was as large as the second's.
- The pause is the commit: 1.2 GB per host at the speed of the link. The undo took under 0.1 s, and
  the time before it 0.1 to 0.6 s. Connections, replicas and locations are set up during the commit.

Five separate machines with links of 90 to 140 MB/s paused for 17.3, 11.9 and 13.2 s, and for 32.4 s
while one link was three times slower. None replayed a step. The commit of step 721, after two such
faults, has the reference's digest.

Part of that commit is compaction. Deferring it would shorten the pause, but the next commit would
send the same bytes over the same full link, and the disk would exceed its planned size. Not built.

## When the memory is not trusted

Changed rows have no checksum, so a commit of corrupt memory would get a valid digest.

| Doubt | Handling |
|---|---|
| A worker ended by anything but SIGKILL | The template reaps workers and reports their status. That host reloads every row, since a rollback trusts the cached hashes of unchanged rows |
| A replica was overwritten | An ordinary commit compares replicas with their owners, but after a fault they are of different steps. Each host compares its replicas with their running checksum instead |
| A worker is killed while it installs replicas | That would look like corruption. Each worker records the message and the new checksum before it copies, and the agent finishes the copy |
| A sweep found a corrupt row, but another failure was reported first | Abandoning the snapshot would mark that row as changed and commit it. The tracker remembers the finding |
| A message with a valid checksum and invalid contents, or a stall | Full restore |

**The first cause.** A third of all worker kills were reported as a closed connection, because the
peers' heartbeats raced with that of the worker's host. An aborted host now closes its connections
2 s later, so the peers hear the cause from the coordinator. The injected bug `no_fence` relied on
the closed sockets to end the workers that it left running. It now leaves only the hung worker.

## Checks

Twelve fault-injection jobs with random plans and features had 363 faults and no violation. Of those,
85 killed or crashed a worker in a chosen task, and 50 hit a second worker or a host during the undo
or the commit. That was before `"auto"` had its budget, and before a coordinator could adopt a generation.
Three more jobs with both had 42 faults and no violation. Without the reload after a crash,
`test_stray_write_of_a_crashed_worker_does_not_survive` exports a wrong model.

## Later

[killed-workers.md](killed-workers.md) lets a replacement of the worker finish the step, and changes `"auto"`.
Copying in idle time was not built: it needs two logs, and at 5 Gbit/s the cores are idle for only about a
tenth of a step.

## Details of the implementation in 0.5.0

### Undoing a step

| Change | How it is undone | Where |
|---|---|---|
| An update | The update task first copies the row to a log in shared memory. A row that has just moved needs no copy | `storage/pre_images.py` |
| A move | The vacated slot still has the row, because it is reused only three steps later | `training/host/step_history.py` |
| Row locations | Each host sends the managers the contents of its slots | `exchange/relocation/location_table.py` |
| Replicas | They are checked against their running checksum, and filled again | `exchange/replicas.py` |
| An unconfirmed commit | Its rows are marked as changed again | `checkpoint/snapshot/tracker.py` |

### `[commit]`

| Key | Default | Meaning |
|---|---|---|
| `pre_images` | `"auto"` | Whether each step saves its rows before it updates them, so that a recovery can undo it. `"auto"` means true. False saves 1% of the step time on a slow link and up to 8% on a fast one, but about half of all stopped workers and broken connections then replay steps. A killed worker rarely does |
| `buffer_fraction` | `0.25` | The snapshot buffer relative to a host's shards, besides 128 MiB. The planner lowers it to 1/8 or 1/16 (above 128 hosts to 1/16) if the job does not fit otherwise, or if a plan on the `grid` route is then faster. Steps wait while the buffer is full |
