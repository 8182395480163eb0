# Restoring 16 GB per host from stripes

**Problem.** With 4 billion rows on 64 hosts, release 0.5.0 never recovered from the loss of a third: 37 generations failed
in 390 s ([time table](full-size-time-table.md)). Restoring hosts stopped sending heartbeats, and each abort discarded every loaded row.

**The question for a cluster.** Does a job with the brief's share per host recover with the default timeouts, and where does the
time go? One machine has neither the memory nor the cores for 14 such survivors. And does that hold with 64 hosts in three redundancy groups?

## Why a restoring host was silent

A thread needs the GIL again after each system call. On a virtual machine with 35 threads that do so, that took 4 to 6 ms on average.
One iteration of the event loop handles every ready connection, each with 8 to 15 system calls, and a heartbeat needs several iterations.
With 224 connections, that is seconds.

A script runs one host that seeds rows, reads 14 stripes and serves 224 readers, on 6 cores of a shared machine. One or two runs of 8 to 15 s each:

| Change, each on top of the previous | Longest gap between heartbeats, s | Read, MB/s | Seeded, million rows/s |
|---|---|---|---|
| 0.5.0 | 3.3 here; 11 to 15 in the independent test | 23 | 2.0 |
| Seeding and decoding without the GIL, at most 32 reads, a loop and a pool for bulk calls | 6.2 to 9.5 | 64 to 80 | 13 to 18 |
| **Handshakes in a third loop** | **0.3** | 69 to 97 | 13 |
| Seeding threads at nice 10, 19 or `SCHED_IDLE` (not adopted) | 0.3 | 76 to 82 | 10 to 15 |

Wrong guesses:

- That bounding the reads and moving their calls out of the control loop would suffice. It made the gap longer: the handshakes of new connections
  were still there, and faster seeding left the cores less idle.
- That the seeding threads delay the GIL's holder. Their priority changed the wait from 6.2 to 5.1 ms, and one seeding thread instead of 8 to 3.8 ms.
  The wait is mostly the cost of waking a thread, times the number of threads.

**Why heartbeats are not in a process of their own.** The stricter rule is that they share no interpreter lock with bulk work. But a host whose
agent is stuck must still fall silent, so another process could only forward proof that a thread of the agent runs, which takes the GIL too. The coordinator
would have to leave its agent as well. The rule is therefore: **control calls share no thread, lock, connection or queue with bulk work, and
bulk work has a bounded number of threads that release the GIL for anything long.** On 22 machines, a sleeping thread woke up at most 0.48 s late
during the restore of a third (99%: 0.05 s), on hosts with up to 55% steal time. A read over a broken link still passes through the control loops, within the same bounds.

## Reads

- One call per piece reads many ranges, 8 MiB of a file without a full copy. The chunks that a host needs are scattered, so one larger range would not do.
- A host gets 4 reads at once, which is the number of idle connections. In 0.5.0 each further read had its own handshake.
- A read is overdue by the age of its host's oldest running read. Its own age would count the wait in the queue.
- A host that misses the short timeout is read directly again if it answers a ping. In 0.5.0 a slow host was routed for good.
- The decoder is the encoder's kernel with the inverse matrix. PyECLib held the GIL, and is no longer a dependency.
- Locks that many transfers take are convoys: their holder waits for the GIL. On the slowest of 14 survivors, 17 threads were waiting for the lock of the buffer pool,
  and all hosts for that one's stripes. The pool has no lock now.

## Keeping an interrupted load

| Option | Verdict |
|---|---|
| Let the load continue in the background, as a preload | Rejected on paper. It fails anyway if a needed host is silent, and a slot map needs all members |
| Keep only the shards that were complete | Rejected on paper. Commits are read newest first, so all shards complete at the end |
| **Give each row the version that it has in memory** | The next load already keeps rows by their versions, under any plan |

Versions alone cannot say that a range is seeded, that a seeded row may have a stored value, or that a chunk has been read. `LoadProgress` does.
An interrupted load keeps the older of its two sequences, so later segments are read again. Relocated rows whose slots changed with the plan are lost
if the abort precedes the new slot map. They are mostly on the host's own disk.

Of five deliberate errors in this bookkeeping, the first random test found one: no host in it ever missed a commit. It now finds three, and a fourth in 1 of 60 seeds. The fifth,
a lost flag after two aborts with and without a slot map, was not tried again.

## Results

`marketplace`, `block16`, default timeouts, a commit every 20 steps, hosts of 8 cores and 32 GiB. One run each. Seconds from the fault to the end of the next step.

| Fault | Target | 0.5.0, 64 hosts | 21 hosts, 1.3 billion rows | **64 hosts, 4 billion rows** | Its phases |
|---|---|---|---|---|---|
| One member destroyed during a commit | 25 | 48 | 18 | **18** | Detect 6.5, probe and plan 2, restore 8, step 1.4 |
| Power loss of an eighth, restart after 5 s | 45 | 103 | 36 | **27** | One abandoned generation until 14, restore 11, step 1.5 |
| One member's outgoing packets dropped for 40 s | 35 | 121 | 25 | **29** | Detect 8, probe and plan 2, restore 17.5, step 1.5 |
| A contiguous third cut off and destroyed | 60 | Never | 91 | **57** | Wait 13.6, plan 2, restore 20 / 25 / 40 (half, 90%, last), step 1.7 |

No healthy host was declared lost, and no coordinator resigned. All commits after step 0 have the reference's digests: 9 on 21 hosts, and 5 on 64, the last after the loss of the third.
On 64 hosts, each of 91 steps has one training loss in all replays, and the 82 that the reference ran have its loss. The runs took 22 and 76 core-hours.

The run on 21 hosts preceded the pool without a lock and the repair that respects disks. Its survivors replaced all of their shards, and restored in 46 / 54 / 70 s.

**What these runs do not show.**

- The machines differ from those of the 0.5.0 run, and the planner chose no relocation, unlike then. Restores with slot maps were tested only on one machine.
- The third was lost at step 60, not 80, so there were fewer stored rows. The margin of 3 s is within the spread between clusters.
- The status after the repair was not recorded.

**What remains slow.**

- After the loss of the third, the last three hosts took 36 to 39 s, and the other 40 at most 29. Two survivors had over 35% steal time, and were still faulting in pages.
- The commit that restores the tolerance then took 64 s, in which the job tolerated no further loss. Training ran for 20 steps of it, and then waited for the next commit.
- The partitioned member returned 11 s after the next step, before the repair commit had ended. The job went back to it, which cost a second pause of 17 s and the steps since.
