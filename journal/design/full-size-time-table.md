# Where the time goes: release 0.5.0 with 4 billion rows on 64 hosts

The job trains at **62,500 committed samples/s, 42% of what the links allow**, and all digests agree.
**After the loss of a third of the hosts it did not resume with default timeouts** (defect 1).
[restore-at-scale](restore-at-scale.md) has the fix of defects 1 and 2, and [full-size-speed](full-size-speed.md) the table of 0.5.1.

## Conditions

`marketplace`, 600 tables, 4 billion rows of 128 `block16` weights (float32 does not fit), `portable_arithmetic`, AVX2 kernels,
parity on local disks. 64 members and 2 spares (8 cores, 8 workers, 32 GiB), 3 etcd and 2 S3 servers. One pass of
160 steps of 32,768 samples. The commit interval was fixed: 40 steps, and 20 under faults. The plan had the `host` route and relocation.
Each result is one run, with wrappers that only record. The machines are virtual, and their network runs on their cores.
The run was model-run, and took 254 core-hours.

Plain tests on all hosts at once, median (slowest), MB/s: all-to-all streams 344 sent (156) and 350 received (117);
writes with fsync 607 (453); page faults 1,535 (1,102).

## A. Without faults

Seconds until 50%, 90% and all hosts had finished. Limits use the median host. Shares are of core time, up to the 90%.

| Phase | 50% / 90% / last | Limit | Use and waiting | The last hosts |
|---|---|---|---|---|
| Agent start | 3.0 / 3.9 / 4.7 | 1.7 (fastest) | 82% idle | Not traced |
| Listing, from the launch | 21.3 / 21.7 / 21.8 | 6.6 (11.3 GB at the servers' peak) | 91% idle, waiting for S3 | All wait for the last file |
| Planning | 7.1 | | Probes 3.9, search 3.2 | The coordinator's search |
| Seeding rows | 20.6 / 25.0 / 32.1 | 12 (faulting in 18 GB) | 15% user, 36% kernel, 48% idle | 8–12% steal time; mean 2% |
| First step | 4.8 / 4.9 / 4.9 | 0.13 | 80% idle; 3.8 s is engine set-up | |
| Step without a commit | 0.29 / 0.30 / 0.34 | 0.13 (45 MB) | Workers: 9% tasks, 2% sockets, 2% commit hooks, 0% input, 87% waiting for messages | Steal time |
| – replies received | 0.04 / 0.05 / 0.12 | | | |
| – gradients sent | 0.05 / 0.06 / 0.14 | | | |
| – gradients received | 0.18 / 0.19 / 0.27 | | Waits for the last sender | |
| – dense parameters installed | 0.29 / 0.30 / 0.34 | | Waits for the last update, at 0.28 | |
| Step during a commit | 0.40 / 0.41 / 0.51 | 0.22 (76 MB) | Links 46–54%, disks 7–21% busy | Steal time |
| Slowest 1% of steps | 1.12 and 1.34 | | Late gradients; 1.1 s waiting for the previous commit | |
| Commit (second of three) | 11.6 / 14.2 / 17.5 | 3.6 (1.23 GB sent); disk 3.3 | 60% idle; paced for 6.8 s | 10–36% steal time |
| Last commit | 8.3 / 10.9 / 16.1 | 3.6 | 68% idle, links 33%, disks 27%; 60% of the time waiting for a stripe's receiver | 51% steal time, slowest link |
| Evaluation | 1.3 / 1.5 / 2.0 | | Overlaps the last commit | 26–47% steal time |
| Training with commits | 84 | 35 (149 kB per sample) | | |
| Whole job | 149 | About 50 | | |

The ten hosts with the most steal time (9–21%; median 3%) sent the last gradients in 68% of the steps. No host sent over 1.07 times the median's bytes per step.

**The export did not run**: it has 2.06 TB. One host wrote and verified 20.7 GB on its own disk in 15, 17 and 24 s (three machines).
Uploading 32 GB per host would take at least 94 s (inferred).

| | Predicted | Measured |
|---|---|---|
| Mean step; without commits, s | 0.55; 0.33 | 0.42; 0.32 |
| Link, MB/s | 153 (calibration) | 344 (streams) |
| Exchange; commits, kB per sample | 92; 54 | 88; 61 |
| Fullest memory, GiB | 28.4 | 25.4 |
| Disk, median; fullest, GiB | 6.9; 7.8 (`plan`, without relocation) | 7.8; 8.5 |

## B. Faults

| Fault | Until the next step | Phases, s | Replayed steps |
|---|---|---|---|
| One member destroyed during a commit | 48 s | Detect 6.5, probe and plan 3, restore 38 (the spare; 90% took 6) | 25 |
| Power loss of 8 members during a commit, restart after 1 s | 103 s | 37 for three abandoned generations, restore 25 / 37 / 65 | 27 |
| Restart of all 64 from a commit | 81 s | Start 23 (launched over 15), plan 4, restore 24 / 37 / 52 | 0 |
| **21 contiguous members destroyed** | **Not within 266 s** | Detect 9, plan 9, then 29 failed generations | |
| – restarted without wrappers | Not within 124 s | 8 failed generations | |
| – restarted with `--host-timeout 30` | 359 s | 3 failed generations, restore 103 / 113 / 119. Repair commit 47 | 13 |
| Coordinator (a member) paused for 10 s | 10.4 s | Successor after 4, which adopted the generation | 0 |
| One member's outgoing packets dropped for 40 s | 121 s | Detect 15, probe 7, failed restore 21, local snapshot 30 / 50 / 73 | 3 |

The last two ran in a new job with 43 members, one spare and default timeouts. During the power loss, one more agent hung in the
recording wrapper (a CPython deadlock), which may have lengthened that pause.
There was no agent exit, OOM kill, full disk, or recovery without a fault. Each of the 14 hosts named as stragglers had 33–61% steal time; none was replaced.

## C. Digests

The commits of steps 20, 21, 40, 41, 60 and 80 equal `benchmarks/multihost/evicting_reference.py`, which ran 80 steps. Steps 21 and 41 are the first commits after the
destroyed member and the power loss. After the loss of a third, step 120 equals the fault-free job, and step 100 the job with the partition.
Each of 164 steps has one training loss, bit for bit, in all jobs and replays, and the first 80 have the reference's.

## Defects

Paths are under `src/shardembed/`, with the lines of 0.5.0.

1. **A restore from stripes silences healthy hosts, so the recovery repeats.** At least 13 of the 43 survivors were declared lost.
   It also hit the power loss (the coordinator resigned) and the partition (the spare and a member fell silent). Launches and restarts from full copies were unaffected.
   - Heartbeats share the event loop and the GIL with the restore (`cluster/agent/heartbeat_client.py:285`).
     8 threads seed `block16` rows in calls of 2,048 rows (`storage/shards.py:86`), while each stripe of each range gets
     a thread and a call (`checkpoint/redundancy/file_reader.py:233`): up to 213 threads.
   - They queue for `RpcClient._lock`, which is held across system calls and blocks the event loop (`transport/rpc.py:128`, `141`, `154`).
     On the spare, 92 threads were waiting for it on average. It received 0.44 GB in 43 s.
   - After 2 s a read moves to the router (`file_reader.py:143`), which adds calls to the event loop. One host was then silent for 30 s.
     The fixed read timeout of 20 s (`checkpoint/redundancy/remote.py:27`) ends attempts whatever `--host-timeout` is.
   - At the loss tolerance, one silent host makes files unreadable. `status` then asks for lost disks (`checkpoint/reader.py:56`), although the commit is intact.

   A script on one machine reproduces the silence with the product's components, not the whole loop.
   On 6 busy cores, heartbeats stopped for 11–15 s in three runs, and for 1.0–1.5 s when the host read a full copy.
   On 8 other cores with less load, one run each gave 10.6 s and 0.8 s.
   Seeding in another process still gave 4.3 s, and larger seeding calls 12.9 s (one run each), so the reads must change too.
2. **An aborted restore discards all loaded rows** (`checkpoint/restorer.py:207`), so no attempt builds on another. After the partition, the host that
   was cut off reloaded in 6 s, and the others in up to 73 s.
3. **The listing reads all input, and repeats slow reads.** It hashes every column (`data/formats/columnar.py:68`), and reassigns a group after 4 s
   even if its host is still reading (`cluster/common/listing_queue.py:62`). Three launches fetched 26, 32 and 37 GB of 11.3, in 19, 26 and 40 s.

## Changes that would gain the most

The gains are inferred.

1. **Give heartbeats their own thread and connection, seed outside the agent's GIL, and read stripes in few large calls.** The successful restore moved 2.9 GB per host
   in 119 s; the link needs 9. Test it with shards of several GB and at least 21 hosts.
2. **Seed less, and earlier.** Seeding costs 20 s or more in each launch, restart and replacement, and 160 steps touch about 14% of the rows (computed from the skew).
   A first launch faults in no page until the listing ends (`cluster/common/host.py:185`), so 16 idle seconds are unused.
   After the loss of a third, survivors dropped their shards for the new plan (17 GiB to 1), and seeded all rows again.
3. **Shorten the step's tail.** The median host has sent its gradients after 0.05 s, and then waits 0.25 s. The dense parameters' hop alone takes 0.11 s for 0.9 MB.
4. **Send commits faster, and fewer bytes.** They are 41% of the link's bytes and lengthen the mean step from 0.32 to 0.45 s. With two pending
   blocks per stripe (`checkpoint/redundancy/writer.py:35`), the slowest receiver of a group probably sets its pace: the unpaced last commit took 4.5 times its limit.
