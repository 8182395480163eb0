# Finishing the step after a killed worker

## Problem

A [commit on failure](commit-on-failure.md) must undo the updates that have begun. Pre-images cost 3.7% at
5 Gbit/s, so they started off there, and about half of all first kills rolled back: 37 s instead of 10.

## Options

| Option | Outcome |
|---|---|
| Update only when all hosts have all gradients, and redo locally | Rejected on paper. It adds a barrier and ends the overlap of updates with the link |
| Take the pre-images from the replies, which the requesters still have | Rejected on paper. Pooled tables and local rows have no such reply |
| Send the gradients again in the next generation | Rejected on paper. It needs a second engine on the lists of the first, with relays, clipping and block sums |
| **Keep the engine running, with a replacement of the worker** | Chosen |

A killed worker is like an arbitrarily slow one, so the others may go on. The step stalls only if it needs
what that worker held. Between the first update and the end of the step, a worker is mostly updating, encoding
gradients, in a socket call, idle, or indexing a later step. The first three became resumable:

- **An update** keeps the one row that it is writing, and a counter. [row-kernels.md](row-kernels.md) has the
  cost, 4 to 17 ns per row. My first version read the state with a masked load and cost 12 to 27 ns.
- **A send** is pure until it queues its frame, so it is run again from the current peer.
- **A socket call** completes although its caller is being killed, and the byte count would be lost with the
  register. `sendmmsg` and `recvmmsg` write it to memory. If it were ever wrong, a frame's checksum would fail.

Everything else is left undone, and the job then rolls back as before. No lock is ever taken over.

The host withholds its marks of the next step, so no host begins another update. It reports the fault only when
all hosts have finished the open step, which it asks them every 20 ms. Its own end is not enough, because the
peers may still need its frames or its relaying. Training still resumes from a confirmed commit.

## Measurements

`marketplace` with 3 million rows on one virtual machine of 8 cores, `commit.pre_images = false`, and a kill
every 7.7 s by `run_local_faults`. One run per row.

| Hosts × workers, link | Replacement | Recoveries without a rollback | Share of the quiet rate |
|---|---|---|---|
| 2 × 3, 10 Gbit/s | No | 6 of 15 | 53% |
| 2 × 3, 10 Gbit/s | Yes | 35 of 36 | 69% |
| 4 × 2, 3 Gbit/s | Yes | 30 of 30 | 71% |

The first run had 24 kills but only 15 recoveries, for a reason that I did not check. The quiet rates are of 5 s
only. I had expected about one rollback in ten kills.

## The log stays

A broken connection, a stopped worker and a failed commit still end a generation at an arbitrary moment, and
only the log can undo that. Those faults are rare, and a local snapshot now limits their replay. So `"auto"`
copies only below 0.5% of a step instead of 1.5%, which leaves more time for snapshots. The budget after a fault
is deleted: it would have cost 3.7% for nine minutes after each kill.

Since 0.4.1, `"auto"` [always copies](../bugs/discarded-finished-steps.md#default-settings-roll-back-finished-steps).

## Three faults on one machine

[The docs](../../docs/fault-testing.md#recovery-time) have the command. Revision `ff3089b`, default settings, three
runs of each link speed. The first 24 bits of all 53 commits' digests were compared with the reference's, and are equal.

| | 1 Gbit/s | Goal | 5 Gbit/s | Goal |
|---|---|---|---|---|
| Quiet steps/s | 2.45, 2.47, 2.36 | | 4.54, 4.69, 4.23 | |
| Killed worker: seconds lost | 22, **14**, 6 | 15 | 30, **8**, 4 | 10 |
| Its pause | 29, 15, 21 | | 29, 7, 14 | |
| Suspended for 10 s: seconds lost | 9, **9**, 9 | 20 | **8**, 9, -2 | 18 |
| Restarted agent: seconds lost | 40, 43, 32 | | 39, 41, 26 | |
| Its replayed steps | 39, 41, 39 | | 132, 73, 82 | |
| Seconds lost without them, at the quiet rate | **24**, 26, 16 | 35 | **10**, 25, 7 | 20 |

All six medians meet their goals, but the killed worker's margins are within the noise. A suspension cannot cost
less than its 10 s, so the method understates losses: the quiet period includes the frequent commits of a job's start.

- Both jobs had their faults at the same moments, so they wrote their commits to one disk at once. The two pauses
  of 29 s were in the same run. That the disk caused them is a guess.
- At 5 Gbit/s this machine made 4.5 steps/s, where that of [commit-on-failure.md](commit-on-failure.md) made 7.
- At 5 Gbit/s two of the three restarts used no local snapshot, and replayed from the commit.

## Next

- Kill a stopped or hung worker instead of ending the generation, so that its replacement finishes the step.
- If the worker was in the model, the step cannot finish and need not. The host still waits 0.5 s or two steps.

## Details of the implementation in 0.5.0

### Finishing a step

With `commit.pre_images = false`, a step cannot be undone once its updates have begun. So when SIGKILL ends a worker,
its agent forks a replacement and marks the rows of no further step. It reports the fault when all hosts
have finished the open step, or when none of its tasks has ended for two steps' time, at least 0.5 s.

| The worker was | Its replacement |
|---|---|
| Idle, or had only claimed a task | Serves all sockets, and runs that task |
| Updating rows | Restores the one row that was being written, from a copy in shared memory, and continues |
| Encoding vectors | Encodes that frame again |
| In a socket call | Continues with the byte count that the kernel has written to shared memory |
| In another task, or holding a lock | Leaves it. The step finishes only if it does not depend on that |

`engine/kernels/resumption.py` and `cluster/agent/open_step.py` implement this.
