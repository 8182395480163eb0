# Stripes and slow receivers

**Problem.** On 64 hosts the last commit took 16 s where the median link needs 3.6, and its writers waited for one receiver in 60% of that time
([full-size-time-table.md](full-size-time-table.md)). In another commit of that job, the group with three hosts of about 50% steal time finished
after 9 to 13.5 s, and the group without one after 5 to 7.6 s.

| Cause | Change |
|---|---|
| A slow host received as many bytes as any other | Writers omit it, with one data stripe less |
| Each stripe had two pending calls, so one receiver's delay stopped all stripes of a file | The stripes share one window |
| A call of 1 MiB passed through the receiver's event loop and two threads, one of them new. Under steal time each wake-up takes milliseconds | Calls of 2 MiB, which one thread receives and writes |

## The model

That network runs on the hosts' cores, so sending and receiving share one capacity: about 700 MB/s, divided by the host's slowdown,
which is `(busy + steal) / busy`. One host with a slowdown of 3.3 sent 55 MB/s while it received, and 240 MB/s afterwards. The model predicted
12.4 s for it, against 13.0. For seven other slow hosts it was 4 to 45% too low.

`python -m benchmarks.micro.stripes` imitates that with one token bucket for both directions. All figures of this machine are from 5 cores that other
programs also used, with links slow enough to be the limit, and without disks unless stated.

## Omitting slow receivers

A group of `n` needs `k + t - 1` stripes on different hosts. Without `s` receivers, `k` is `n - t - s`, and the file survives the same losses.
A slow host still sends to the whole group, which costs it the fewest bytes. For 22 hosts, in bytes per byte of a file:

| Omitted hosts | 0 | 1 | 3 | 6 |
|---|---|---|---|---|
| An omitted host sends; receives | 1.5; 1.5 | 1.5; 0 | 1.5; 0.14 | 1.5; 0.36 |
| Another host | 1.5; 1.5 | 1.54; 1.61 | 1.64; 1.85 | 1.88; 2.30 |

Seconds until half of the hosts and the last one had finished, with 3 of 22 links at 40%:

| Links | Before | Only the other two changes | With omission |
|---|---|---|---|
| 600 Mbit/s for both directions, files of 400 MB. The second commit of three alternating runs | 40, 45; 40, 45; 40, 41 | 32, 42 (one run) | 20, 23; 19, 23; 19, 23 |
| 400 Mbit/s in each direction, 300 MB. Single runs | 31, 32; 27, 35 | 24, 29; 29, 33 | 15, 25 |

The slow hosts' own files need 22 s in both.

`marketplace` on 8 hosts with one link at 40% of 600 Mbit/s, 120 steps, one run each, with equal digests: a periodic commit cost
8.9 and 11.5 s of training before, and 4.2 and 4.2 s after. Steps took 1.1 s between commits, and 1.6 to 1.8 s during them before, 1.4 s after.
The later run also had commit format 4, whose files are about 15% smaller.

### Which hosts are slow

| Signal | Outcome |
|---|---|
| Each writer times its calls | Rejected on paper. An omitted host is no longer measured, and a first commit has no measurement |
| Each host times its own file | Rejected on paper. It looks fast as soon as it is omitted |
| The [stragglers'](stragglers.md) mean CPU slowdown, from 1.45 | The first version. It lags by 10 s, and includes slower processors, which finished with the others. On a slow link, omitting 5 of those would lengthen a commit by 42% |
| **Steal time over 3 s, from 1.45.** Also that mean for a link or disk from 2, and a CPU from 3 | In the records of 64 hosts it names 96% of the hosts that have a slowdown of 2 in the next 6 s |

The coordinator sends the slowdowns in its heartbeat responses, and each writer chooses. Writers that have different responses only share the load less evenly.
The choices were compared on the recorded steal times of two full-size jobs, at 27 and 40 moments. The table has the model's time of the slowest host,
which is about seconds for files of 0.7 GB:

| Choice | Quieter job | Noisy job | The same, if the next 7 s were known |
|---|---|---|---|
| Nobody is omitted | 9.7 | 12.7 | |
| At most 4 of 22 | 8.1 | 9.5 | 7.1; 8.3 |
| **At most 6** | 7.4 | 9.6 | 6.3; 8.2 |
| Other thresholds from 1.1, or other minimum gains | 7.4 to 7.7 | 9.6 to 9.9 | |
| A greedy search for each writer's own receivers | 6.9 | 9.3 | 5.2; 6.7 |

The search ran on every second moment, and was not built: the error of the prediction takes most of its gain.

**Costs.** A group sends 3 to 25% more, and the other hosts store up to 1.6 times their stripes. So nobody is omitted unless every disk has 1.6 times the plan's
requirement. Hosts with steal time on links that limit everybody are omitted without a gain. That was not measured.

## The window and the calls

Each part of a stripe has its own buffer, and a file has three per stripe. A lagging receiver can hold two thirds of them, which is most of its stripe at full size.
A stalled call still stops the writer, which then checks the link. At first every call of 2 s counted as stalled. On links of 20 MB/s all calls are that slow, so the writer waited for each in turn,
and the second row above took 40 and 41 s without omission. The limit now adds twice the duration of the slowest recent call.

| 14 hosts, each suspended for 1.2 s in 5% of the time; three commits, s | Last host |
|---|---|
| Before | 13.3, 13.9, 13.8 |
| Calls of 2 MiB, two pending per stripe | 12.5, 12.2, 10.8 |
| The shared window | 12.5, 11.8, 10.6 |

**The window's own gain for the last host is within the noise,** also with pauses of 0.5 s, since that host's link is the limit. It lets the other hosts finish their stripes earlier,
and needs no more memory than two pending calls per stripe.

With 14 hosts and no slow one, all variants take the link's 5.0 s. Ranges of four commits:

| | Thread switches per MB of file | CPU s per GB | Peak MiB |
|---|---|---|---|
| Before | 45 to 50 | 6.3 to 6.6 | 415 |
| **After** | 14 | 4.5 to 5.2 | 450 |
| After, but the receiver wakes for each packet instead of each 256 KiB (`SO_RCVLOWAT`) | 28 to 30 | 4.4 to 4.7 | 450 |
| After, but with calls of 1 MiB | 21 to 23 | 5.1 to 5.4 | 400 |
| After, but each call returns to the event loop | 17 to 18 | 4.4 to 4.8 | 450 |
| After, but a second thread writes | 15 to 17 | 4.5 to 4.9 | 445 |

Only the call size saves CPU time here. The other three are kept for hosts with steal time, where their own gains were not measured. The second thread remains for
up to 7 incoming files, whose link would otherwise [wait for the disk](commit-pipeline.md#writing-behind-the-link). With 22 hosts the peak rose from about 515 to 570 MiB.
A first version took each buffer from the common pool, which then unmapped its large ones: it mapped 340 MB per commit, and peaked at 610 MiB.

**Send buffers.** Commits of 4 hosts at 3 Gbit/s took 2.3 to 3.3 s, equally within each process. A connection that was opened under load had taken the queue's delay for its round trip, and
kept a send buffer of megabytes. With a fixed buffer, five runs took 2.25 to 2.32 s. The size is now computed again at each call, from the lowest round trip so far, and second commits took 2.25 to 2.57 s.
A connection to a link that is always full is never corrected: with one of 4 links at 40%, a limit of 6 s took 8 to 10 s, and 6.2 to 6.4 s once a small commit had opened the connections.
The benchmark does that now, but the figures above are from before. Requests get the larger of 768 KiB and 1 GB/s times the round trip, not their sum, so that nearby peers get equal rates. Its own gain was not shown.

## At full size

One run on noisier machines (14% steal time, about 50% on ten hosts) had the first version, with at most 4 omitted hosts, a wake-up per packet and fixed send buffers.
Its last commit took 13.3 s, and **misses the target of 7**.

| Hosts | Had encoded and queued their file after |
|---|---|
| Slowdown up to 1.2 | Mostly 3 to 5 s, at 300 to 400 MB/s |
| Omitted | 4.5 to 6.6 s, and one 9.9 s |
| Slowdown 2 to 3.3, not omitted | 7 to 13 s |

About 20 of the 64 hosts had a slowdown of 2 or more during that commit, and the last one had 2.2 before it and 3.3 during it. Too many slow hosts and their changes stand in the way.
Even with exact predictions the model gives 6.7 to 8.2 s on those machines.

## Not built

| Idea | Why not |
|---|---|
| A slow host sends its file once, and peers compute the parity | One peer would then carry 5.9 bytes per byte, which gains only from a slowdown of 4. Several peers need unordered writes and checksums. Omitted hosts are not the last |
| Move a lagging stripe to an omitted host during the commit | At most the 15% of an exact prediction, less the bytes that are sent twice |
| One more stripe, so that the slowest can be dropped | 9% more bytes for every host in every commit |
| Stripes mostly on hosts that no contiguous third shares with the writer | 1.22 bytes per byte on 64 hosts, and any 8 losses are survived. But 13 random losses were fatal in 99.9% of 4,000 trials, against 2% |
| Groups of 21, 21 and 22 instead of 22, 22 and 20 | 2.4% fewer bytes on average, and none in the largest group |

## The last commit on one machine

On 4 hosts with one very large table, the last commit was inferred to take 2 to 13 s. That did not repeat on the writing side. With files of 500 MB, 5 Gbit/s and one disk, 12 commits took 1.9 to 2.3 s both before
and after these changes, and 1.9 to 2.7 s beside a process that wrote, fsynced and deleted files. Plain direct writes of 2.7 GB took 0.8 to 1.0 s, with or without `fallocate`.
The machine that showed it had another disk, and its cause remains unknown.
