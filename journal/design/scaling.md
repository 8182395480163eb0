# What broke on 16 to 1,000 machines

The [last section](#the-runs-of-release-010) has the conditions and results of release 0.1.0, and
[the one before it](#the-task-graph-on-16-and-64-hosts) has later runs. Those of 0.1.0 on up to 256 hosts used an earlier cost
model than the run on 1,000, and the model was refitted on one machine again after all of them.

## Commits of their real size

Every run on more than 64 machines has repeated one batch, so a host's commit had a few MB and replaced the previous one.
One machine cannot answer these questions, because its processes share cores, memory and one disk:

1. On 64 one-core machines with fresh input from S3: what sets the step, the commit and the recovery when each host has its
   own core, tunnel and disk, and machines differ in speed? Do the redundancy groups survive real destroyed machines?
2. On the largest cluster available: the committed rate and the step's p99 against 0.4.1 on the same machines, and the time to
   train again after a tenth of the machines is destroyed. Slow hosts appear only among hundreds, and so does a saturated coordinator.

### 64 machines

58 members, 200 million rows, `grid`, 250 steps, revision `7c182fe4`. All commits had the reference's digest. The step's p50 was
0.57 s and its p99 3.8 s: each commit sent its 170 to 290 MB at once, within one step of 6 to 9 s. That led to
[paced commits](commit-pacing.md). 0.4.1 had such steps too, and did not finish in the 220 s that it was given. After 6 of 63
machines were destroyed, the next step took 26 s, of which 13 were a spare's preload that all others waited for.

### 500 machines

1,000 were not available. 496 agents have one core each: 468 members, a coordinator, two standbys and 25 spares. Three more machines run etcd,
and one serves the input from S3. The job has 1.87 billion rows of 128 floats, which is 4 million per member, and 100 steps of
29,952 samples on the `grid` route. No sample repeats, so a commit has up to 250 MB of changed rows per host. The committed
rate includes the first step and the last commit. In the order of the runs:

| Revision | Committed samples/s | Step p50; p99, s | First step, s | Replacement of slow hosts, s | Exchange; commits, kB/sample |
|---|---|---|---|---|---|
| `61bafb75` | 19,000 | 0.99; 4.2 | 15 | 31 | 315; 84 |
| 0.4.1 | 21,700 | 1.08; 5.1 | 13 | | 334; 58 |
| `61bafb75` | 23,900 | 0.95; 2.1 | 17 | | 336; 66 |
| 0.4.1 | 20,700 | 1.14; 5.3 | 11 | | 334; 58 |
| `61bafb75` | 16,200 | 1.03; 4.7 | 33 | 33 | 338; 81 |
| 0.4.1 | 19,900 | 1.11; 10.1 | 19 | | 334; 58 |
| `61bafb75` with the [gradual read-ahead](../../docs/data.md#sample-order) | 19,000 | 1.06; 4.0 | 4 | 33 | 338; 86 |
| The same, with `plan.early_replies = false` | 16,500 | 1.07; 5.4 | 3 | 43 | 312; 85 |

That revision's median step is 11% shorter, but its median committed rate is **0.92 times** that of 0.4.1. In four of five
runs it paused to replace 26 or 27 [slow hosts](stragglers.md), which cost more than it gained in the remaining 50 to 70 steps.
All 26 commits after step 0 of these five runs and of the following one have the reference's digest. The runs of 0.4.1 end with one digest.

A member sends about 26 MB per step. Streams without barriers give the roofline:

| Sender | MB/s | Allows, samples/s | Reached by the best run |
|---|---|---|---|
| Median | 148 | 172,000 | 14% |
| Slowest | 51 | 59,000 | 40% |

The median member is 35% busy. Each of a step's four dependent hops waits for the slowest host, and the hypervisor takes 6% of the
median host's time and up to 54% of another's.

In one more run, with `commit.interval_seconds = 20`, **50 machines were destroyed with their disks**, in five ranges of ten addresses.
The next step finished on 443 hosts **25 s** later: 13 s to detect and probe, 1 to plan, 8 to restore and 3 for the step.
Nine steps were replayed. Three more agents then exited because of a race that is fixed since, the first after one step. Those recoveries
took 16 to 26 s each, and the run reached its time limit at step 83.

| Target | Result |
|---|---|
| Twice the committed rate of 0.4.1 | **Missed**: 0.92 times by the medians of three runs, and 1.15 in the one run without a replacement |
| A p99 of at most 1.5 times p50 | **Missed**: 2.3 to 5.0 times, and 4.7 to 9.1 for 0.4.1. With 100 steps, the p99 is about the second longest step |
| Training within 30 s after a tenth is destroyed | Met in one run: 25 s. A race in `get_live_bytes` then ended an agent, so training continued for good after 42 s |

- **Replacing slow hosts did not pay.** In one run, 145 reports named a slow CPU, and which hosts are slow changes
  with their steal time. 26 or 27 were replaced at once, without a preload: 10 s for the commit and 10 to 26 s for the slowest spare's load.
  The policy had assumed about 10 s. The median step of such a run was no shorter than that of the run without one. Untried: a
  preload before the stop, and a pause that is predicted from the launch's load time.
- **All hosts read 256 steps ahead at the start**, 5 GB from one S3 server, and the first step took 11 to 33 s in both releases.
  With a lookahead that grows by one step per step, it took 3 to 4 s. That wait had also named 25 healthy hosts as slow readers.
  The third run of `61bafb75` got this change during its launch, too late for most or all agents.
- Early replies on the grid add 21% to the messages. One run without them had the same median step, 1.07 against 1.06 s.
- Relays that forward parts, together with everything else, shortened the median step from 1.11 to 0.99 s. Members are still 65% idle.
- Pacing was hardly tested: the automatic interval made no large periodic commit in the run without a replacement. Commits of 40 to
  90 MB per host took up to 30 s, and still had steps of 3 to 5 s. 0.4.1 had steps of 5 to 10 s, with 110 to 180 MB.
- 4 million rows per member fit only with the smallest snapshot buffer. The fullest host used 3,902 of 3,984 MiB.

The reference needs 170 GB for these 100 steps. `evicting_reference.py` keeps only the rows that a later step reads, and ran in
8 minutes within 50 GB.

### 500 machines again

The recorded runs suggested [changes](stragglers.md#the-gain-and-the-pause-on-500-machines) that one machine cannot check, because the slowest of 468
hosts sets each step and its speed depends on other guests. The questions:

1. Does the policy now leave the members alone in this job, and does spreading a sweep over six steps remove the steps of 2 to 3 s?
2. If a replacement is forced, how long is its pause with a preload, and with the commit rounds of a join? How do its predicted gain and pause compare with the real ones?
   64 machines suffice for the sweep and the pause.
3. With the final code: the committed rate and the p99 against 0.4.1, alternating, and the time to train again after a tenth of the machines is destroyed.
4. On 16 machines of 4 cores: this release's rate beside TorchRec's, which one machine cannot give, since its links are not real.

The first attempt on 500 machines gave no result, and cost a third of all the machine time. Its S3 server had one core and 4 GiB: 183 concurrent uploads
exhausted its memory, and the listing then did not finish in 150 s. A 501st machine was not available, nor were 1,000 at the time of the runs above.
[The second question](stragglers.md#the-pause-with-a-preload) was answered on 64. [The final runs](#the-final-runs-of-release-050) are below.

| Target | Result |
|---|---|
| Twice the committed rate of 0.4.1 | **Missed**: 1.16 times, after 0.92. No run replaced a host, so the predicted gain was not compared with a real one at this size |
| A p99 of at most 1.5 times p50 | **Missed**: 2.6 to 2.8 times, and 4.2 to 5.7 for 0.4.1 |
| Training within 30 s after a tenth is destroyed | **Missed**: 45 s, with the coordinator among them. The earlier 25 s were with a surviving one |

- **Local snapshots no longer make slow steps**: they last 4.5 to 5.5 s, and no step near one was a second above the mean. The first three steps of a commit still take up to 2.7 s.
  The median host is then 38% to 54% busy and sends its usual bytes, while the slowest are 90% to 100% busy, with up to 61% steal time. A commit of 220 MB per host costs 9 s,
  and the pace gives it 14 to 20 steps, because it must end within half of the remaining time.
- The two periodic commits cost 13.5 s of about 116, and the last one about 8 s. With none of them and the median step throughout, the rate would be 1.4 times that of 0.4.1.
  Twice that rate needs steps of 0.67 s and no commits, or [less work for slow hosts](grid-relays.md#not-built) from the launch.
- **Commits have 79 kB per sample instead of 58.** A file's 23 stripes have 1.44 times its size, where those of 0.4.1 had 1.125. That explains 1.28 of the factor 1.35, and is the
  price of [surviving a third of a group](commit-redundancy.md). We did not trace the rest. The 81 to 86 kB of the earlier runs had the additional commits of a replacement.
- Choosing spares by their start has no measurement of its own. The busiest member was 77% to 83% busy, against 88% to 89% with 0.4.1 on the same machines.
- After the loss, the 20 slowest loads were all those of spares, with 6 to 15 s against a median of 2. The slowest machines become the spares, and no coordinator could request their preload.
  For the next 10 minutes, commits are not paced: those of 80 to 100 MB made steps of 4 to 7 s.

## Memory: fixed

The planner took a host's physical memory as its limit, and fills some hosts to the limit because it
balances traffic first. The kernel and other processes had 450 to 610 MiB of 3,984.

| Run | Peak of the fullest host, MiB | Result |
|---|---|---|
| 256 hosts | 3,925 (median 3,695) | Finished |
| 255 hosts, `MALLOC_ARENA_MAX=1`, Arrow's system allocator | 3,972 | 23 hosts counted as silent for 6 s; three generations ended and one host was left out. The digest was right |
| 1,000 hosts, an eighth reserved, `commit.buffer_fraction = 0.0625` | 3,592 (median 3,378) | No unplanned recovery |

Wrong guess: that the agent's 817 MB of anonymous memory was allocator retention. With the two
settings it was 828 MB. About 500 MB is the snapshot buffer, which is touched in advance. That
memory pressure caused the missed heartbeats is likely, but the same run also changed the allocator,
and an overloaded 1-core coordinator (below) looks the same.

The reserve is a fixed share rather than the available memory at launch, so that agents which start
together on one machine get equal limits. The buffer is a setting because shrinking it automatically
needs the plan to carry its size; the refusal names the setting.

## Election of a 1-core coordinator at 1,000 hosts: open

In the successful run a 4-core host was launched first and became the coordinator. A second run, on
999 hosts, launched the 1-core hosts first and killed the coordinator after step 10:

| Seconds after the first election | Event |
|---|---|
| 0, 13 | Two 1-core coordinators resign after 12 s each: only 210 and 242 hosts reach them |
| 26 | A third gathers all hosts and begins to plan, but is replaced without resigning |
| 101 | A 4-core host is elected; training starts 40 s later |
| 168 | It is killed |
| 182, 208, 226 | Three 1-core hosts are elected. None resigns, so the first two lost their leases |
| 269 | Still no training; the run is ended |

A model blamed the GIL switch interval ([coordination.md](coordination.md)). Before the second run,
a real agent on one core coordinated 998 stand-ins on loopback. All had connected after 4 s and it kept
its lease through planning, but its memory rose from 257 to 807 MB. The allocators kept 530 MB of that
after sampling and planning; it is now released. I saw this and still ran with hosts filled to the
limit, which was the mistake of the second run.

That run had 999 hosts of 1 core and one etcd member on 8 cores (`b2c5ea9`):

| Attempt | Event |
|---|---|
| 1 | A 1-core coordinator gathers all hosts, plans in 23 s and starts training 102 s after its launch |
| 1 | It loses its lease 11 s later. Training had set the switch interval back to 0.5 ms. Fixed, and all agents restarted |
| 2 | Training starts as generation 5; I did not read why generations 2 to 4 had ended. The coordinator is lost at step 6, for a cause that I did not read either |
| 2 | Its successor trains again 37 s after the pause: 13 s to gather and probe, 16 s to plan, 7 s to restore. Steps 10 and 20 have the reference's digests |
| 2 | It has 35 MiB available and 70 to 390 runnable threads, and `status` names it as slow. Steps take 2.6 s (predicted 2.5). It misses the heartbeats of 16 healthy hosts for 11.5 s and starts a recovery |
| 2 | It is destroyed. The kernel kills two successors for lack of memory, each with 885 MB of anonymous memory beside 2.4 GB of shared memory. The second had excluded a third of the hosts after probes and waited for their files |
| 2 | A third successor is planning when the run is ended, 3 minutes after the fault |

So the switch interval was one cause, and memory is the other: no plan counted the coordinator. It used
about 380 MB more than a member while training. Every host now reserves 0.5 MiB per host of the
cluster, and this job needs more hosts or memory. **That was not rerun.** It does not address the CPU:
the tunnel and 500 heartbeats a second leave a 1-core coordinator too little for its steps.

Untried, in order: a coordinator that takes no shards in a large cluster; heartbeats through the tree
that commands use; delaying the candidacy of hosts with fewer cores; planning in a separate process.

## The link probe: open

On the same 64 hosts, seven starts measured 245, 307, 248, 56, 141, 68 and 143 MB/s, where training
sustained 135 to 175. Their predicted steps on the `host` route were 0.35 to 1.47 s, against 0.44.
These starts already had a longer probe (until a transfer takes 50 ms plus 10 empty exchanges,
instead of 20 ms plus 3), tried after 32 hosts had measured 83 MB/s and sustained 200. It did not
help and was not kept. The network has phases in which every all-to-all takes about 150 ms:

| Hosts | Bytes per pair | Plain, ms | `host`, ms | `grid`, ms | `direct`, ms |
|---|---|---|---|---|---|
| 64 | 2 kB | 78 | 37 | 155 | 322 |
| 64 | 32 kB | 155 | 133 | 234 | 326 |
| 64 | 1 MB | 408 | 401 | 760 | 456 |
| 255 | 2 kB | 216 | 258 | 214 | |
| 255 | 64 kB | 416 | 412 | 533 | |

At 255 hosts even 2 kB cost over 200 ms, and a step has at least three dependent all-to-alls, which
explains most of 0.97 s against the predicted 0.31. `grid` gains nothing in this table, so the
planner's choice of it on 256 hosts may be wrong; `host` was not run there. A probe of 8 hosts cannot
see this. Calibrating from the first measured steps would.

The planner charges `direct` a full message cost for each of its 1.3 million frames and predicted
8.9 s; it took 1.03 s, because they share one connection per host pair.

## Smaller findings

- On 16 hosts the planner once chose relocation: 78 kB per sample instead of 96, but 27,400 samples/s
  against 32,200 without it on the same machines. It adds four all-to-alls on a network with slow ones.
- 64 hot rows per table add 22% to the bytes on 64 hosts and leave the median step unchanged.
- TorchRec gets slower with more ranks per host here (13,100 with 1, 8,000 with 2). With 4 ranks it
  did not finish 18 steps within a timeout of 100 s, start-up included.
- Generating the 64-host input took 2 minutes on these machines, much of it in the kernel. Later
  inputs were generated with `MALLOC_MMAP_MAX_=0` and a high trim threshold, in 5 s for a sixteenth.
- The sizing table moved by 26% to 30% between two fits of the cost model on one day (16 workers at
  50 Gbit/s: 2.10, then 1.56 million samples/s). It shows the later fit.

## Release 0.4.0 on 16 and 64 hosts

These runs predate 0.4.1, and those on 64 hosts also the last changes of 0.4.0. The job is `marketplace` with `deepfm` and `training.portable_arithmetic`.
That on 64 hosts has `--seed 61 --rows 512000000 --batch-size 32768 --files 64 --samples-per-file 49152`.

### 0.4.0 on 16 hosts

Each host has 4 cores, 4 workers and 512 samples per step. The job has 16 million rows and default
settings. A run is 11 passes over 786,432 samples, which takes 204 to 230 s from the first step to the last
commit. The input repeats, so commits are smaller than those of a single pass. In the order of the runs:

| System | Committed samples/s | Step p50; p99, s | Exchange; commits, kB/sample | Sent per host, MB/s |
|---|---|---|---|---|
| 0.4.0 | 42,400 | 0.18; 0.41 | 77; 4.5 | 218 |
| TorchRec | 12,000 | 0.66; 0.81 | | |
| 0.3.0 | 37,700 | 0.21; 0.41 | 78; 3.7 | 193 |
| TorchRec | 10,800 | 0.72; 0.90 | | |
| 0.4.0 | 41,000 | 0.19; 0.40 | 77; 4.5 | 211 |
| TorchRec | 11,700 | 0.69; 0.85 | | |
| 0.4.0 | 41,600 | 0.19; 0.37 | 78; 5.7 | 220 |

The median of 0.4.0 is **3.55 times** TorchRec's, and 1.10 times the run of 0.3.0. All four runs end with
the same digest. [The TorchRec baseline](../../docs/benchmarking.md) ran 20 steps with its batches in memory and nothing
saved. It had one rank per host, since [more ranks were slower](#smaller-findings).

### 0.4.0 on 64 hosts

Each host has 8 cores, 8 workers and 512 samples per step. A run is one pass over its input. The committed
rate includes the first step and the final commit, which dominate the difference between the two rates in
these short runs. The training rate lies between two `progress` events, and includes one background commit.

With 512 million rows, default settings and 3.1 million samples, in the order of the runs:

| Release | Batch | Training samples/s | Committed samples/s | Step p50, s | Exchange, kB/sample | Sent per host, MB/s |
|---|---|---|---|---|---|---|
| 0.4.0 | 32,768 | 102,500 | 73,500 | 0.29 | 102 | 184 |
| 0.3.0 | 32,768 | 69,400 | 49,600 | 0.44 | 103 | 121 |
| 0.4.0 | 32,768 | 80,000 | 49,800 | 0.39 | 99 | 133 |
| 0.3.0, which chose no relocation | 32,768 | 55,100 | 42,600 | 0.57 | 131 | 121 |
| 0.4.0 | 131,072 | 84,800 | 58,400 | 1.51 | 91 | 140 |

The first four end with the same digest. Each run of 0.4.0 trained 1.45 to 1.48 times as fast as the
following one of 0.3.0, but the machines slowed down during the series. Before it, streams without barriers
sent 322 MB/s on the median host and 190 on the slowest, which sets the step.
[The journal](lookahead.md) has each change by itself.

## The task graph on 16 and 64 hosts

All runs are of `ede5b43`, within 11 minutes on the same 64 machines of 8 cores, with one etcd member on
the first. The jobs are those of [0.4.0](#release-040-on-16-and-64-hosts). The training rate is taken from
the first to the second-last `progress` event. No run had a `straggler_found` event or a recovery. Each
had one `plan_reviewed`, which kept the plan. No run trained for more than 45 s, so this says little
about false stragglers.

| Target | Result |
|---|---|
| 1.4 times the 74,900 samples/s of 0.1.0 | **Missed**: 56,500, or 0.75 times. The plain all-to-all was at 0.72 times that run's (112 and 155 MB/s); 0.1.0 was not run on these machines |
| Or an exchange at 90% of a plain all-to-all | **Missed**: 82% by mean step times (92 and 112 MB/s). It is 90% by medians (92 and 102). Commit traffic shared the links and is not counted |
| 3 times TorchRec on 16 hosts | **Two of four groups**: 2.1, 2.7, 4.7 and 3.8 |
| The automatic route within 10% of the best | `host` beat `grid`. `direct` was not run |
| A corrected prediction within 25% | **Not measured directly**: no event has it. The step time to which it is fitted was 13% to 20% below the run's median on 64 hosts, and within 23% on 16 |

### 64 hosts

| Minute | Settings | Table route, control route, relocation | Steps | Committed; training samples/s | Step p50; p99, s | Predicted, s | Step at the review, s | CPU, byte, message factors |
|---|---|---|---|---|---|---|---|---|
| 0 | Default | `host`, `grid`, yes | 32 | 38,942; 56,503 | 0.582; 1.98 | 0.615 | 0.502 | 1.46, 0.91, 1.0 |
| 4 | `grid` | `grid`, `grid`, yes | 32 | 35,421; 48,571 | 0.639; 1.54 | 0.728 | 0.555 | 1.43, 0.82, 1.0 |
| 5 | `host`, no relocation | `host`, `host`, no | 32 | 38,838; 54,451 | 0.601; 2.51 | 1.093 | 0.483 | 1.41, 0.37, 0.55 |
| 6 | Default | `host`, `grid`, no | 26 of 200 | none; 68,029 | | 0.952 | 0.438 | 1.17, 0.37, 0.74 |
| 10 | Default | `host`, `grid`, yes | About 60 of 96 | none; 54,198 | | 0.723 | 0.555 | 1.44, 0.82, 1.0 |

The last two were ended early for lack of time, so there is no long run. Step 32 has the digest
`c5d0e306cbaf4a58` in the first three, and step 14 has one digest in the second and the last. The reference
was not run for this job. The plain all-to-all ran once, after the first run: 1 MB per pair took 562 ms
on average, with a median of 620 and a maximum of 1,080.

- The probe is still unstable. It read 0.21 to 0.47 ms per message three times and 1.9 to 2.0 ms twice,
  with a latency of 0. Default settings therefore chose different plans, and the prediction of the third
  run was 82% too high.
- Relocation saves 18% of the bytes (104 and 127 kB per sample), but shows no gain in time. The fastest run
  had none. One run per plan cannot separate that from the network's variation: `grid` moved 131 MB/s
  per host, more than the plain all-to-all four minutes earlier.
- The planner predicted bytes within 1%. It predicted 25,536, 11,648 and 20,376 messages per step, where
  the summaries have 36,637, 51,711 and 36,776. Whether both count the same unit was not checked.
- Every host started 8 new workers just before `job_finished`.

### 16 hosts

The four groups ran at the same time. All chose `host` with relocation and 2 rounds, exchanged 79.6 kB per
sample, and ended step 96 with the reference's digest, `5edef5000bd893bd`.

| Group | Committed; training samples/s | Step p50, s | Predicted, s | Step at the review, s | CPU, byte, message factors | TorchRec samples/s | Its step p50, s |
|---|---|---|---|---|---|---|---|
| 1 | 22,042; 24,284 | 0.303 | 0.653 | 0.372 | 1.30, 0.61, 1.0 | 10,330 | 0.76 |
| 2 | 34,116; 37,566 | 0.206 | 0.330 | 0.186 | 1.02, 0.58, 1.0 | 12,678 | 0.64 |
| 3 | 28,286; 31,869 | 0.254 | 0.322 | 0.215 | 1.21, 0.71, 1.0 | 5,989 | 1.36 |
| 4 | 33,000; 35,452 | 0.210 | 0.233 | 0.199 | 1.13, 0.91, 1.0 | 8,735 | 0.90 |

The first TorchRec attempt of each group, one of them with 2 ranks per host, exceeded a timeout of 130 s
that included its start and `torch.compile`. The table has the second attempts, with 1 rank and 10 steps
after 3 of warm-up, some minutes after shardembed's runs. A rehearsal on 4 hosts checked only that the
scripts work: its programs shared the machines.

## The runs of release 0.1.0

### Conditions

The machines are virtual, on AMD EPYC (family 26), with 4 GiB per core. Their network is a tunnel
that runs on their own cores: a host sends 130 to 226 MB/s with 8 cores, and at most 39 MB/s was
measured with 1 core. Processor speeds differ by up to 2 times between machines, and link speeds
between runs. Each figure is one run.

The job is `marketplace` (600 tables, 300 lookups per sample) with `deepfm`,
`training.portable_arithmetic`, three etcd members and default durability. The input repeats, so
commits are smaller than those of a long single pass.

| Hosts | Cores, workers | Rows per host | Samples per host and step | Steps per epoch | Commits |
|---|---|---|---|---|---|
| 8 to 64 | 8, 8 | 8 million | 512 | 16 | Every 60 s; runs on 8 to 32 hosts ended before that |
| 256, 1,000 | 1, 2 | 4 million | 64, in micro-batches of 32 | 2 | Every 20 and 10 steps |

### Weak scaling

![Samples per second by host count](scaling.svg)

| Hosts | Samples/s | Step, s | Predicted step, s | Exchange, kB/sample | Messages per step | Sent per host, MB/s |
|---|---|---|---|---|---|---|
| 8 | 17,700 | 0.23 | 0.36 | 73 | 1,072 | 153 |
| 16 | 30,600 | 0.27 | 0.38 | 109 | 2,661 | 210 |
| 32 | 54,100 | 0.30 | 0.98 | 117 | 10,970 | 200 |
| 64 | 74,900 | 0.44 | 1.47 | 124 | 28,368 | 151 |
| 256 | 16,900 | 0.97 | 0.31 | 405 | 71,540 | 27 |
| 1,000 | 38,400 | 1.67 | 0.61 | 531 | 445,400 | 21 |

Rates exclude the start and the final commit. Workers compute for 4% to 9% of a step, and otherwise
wait for the network. The roofline divides the highest rate that each machine type sustained by the
bytes per sample. On 256 and 1,000 hosts the planner chose `grid`, which sends most bytes twice.

The planner predicted bytes within 4%, but **missed the step time by 42% to 237%**. These runs predate
its [calibration](../../docs/planner.md#calibration).

### 64 hosts, 512 workers

The exchange moves 145 MB/s per host, 94% of an all-to-all on plain sockets (155 MB/s). Step 4 has
the reference's digest. These runs of 36 steps all end with one digest:

| Route | Hot rows | Step p50, s | Exchange, kB/sample | Messages per step |
|---|---|---|---|---|
| `host` | none, as the planner chooses | 0.42 | 125 | 28,847 |
| `host` | 64 per table | 0.42 | 153 | 28,847 |
| `grid` | none | 0.88 | 210 | 18,144 |
| `direct` | none | 1.03 | 142 | 1,322,944 |

The busiest host sends 2% more than the mean, and 11% more with commits. Its workers' compute time
is 2.0 times the mean, where the planner expects 1.8: it balances the links, which are the
bottleneck, and not the unequal processors.

| 400 steps, the same final digest | Committed samples/s | Step p50, s | Step p99, s |
|---|---|---|---|
| No failure | 68,900 | 0.43 | 0.89 |
| Two machines destroyed, 120 s apart | 40,900 | 0.46 | 0.94 |

Training resumed 10 and 12 s after the losses. Most of the cost is the 191 replayed steps: a commit
is confirmed 40 s after its snapshot, so a failure loses up to 100 s of work. The rate was 73,500
samples/s before the first loss, 65,200 (89%) on 63 hosts, and 69,000 (94%) on 62.

### 256 and 1,000 hosts

| | 256 hosts, 1.02 billion rows | 1,000 hosts, 4 billion rows |
|---|---|---|
| From the first agent's launch to training | 66 s | 82 s, of which 43 s until the last agent's launch |
| From the loss of a machine to training | 19 s | 23 s: detection 12, planning 8, restore 4 |
| Samples/s before and after the loss | 16,900; 16,000 | 38,400; 38,300 |
| Step p50 and p99, s | 0.87, 5.4 | 1.36, 8.2 |
| Digest of each commit, up to step 60 | The reference's | The reference's |

Three of the 1,000 hosts had 4 cores and ran etcd; one of them was the coordinator. The job needs
`commit.buffer_fraction = 0.0625` to fit 4 GiB per host. The fullest 1-core host used 3.5 GiB.

### TorchRec on 16 machines

Both systems ran on the same 8-core machines, with 16 million rows and batches of 8,192.
[The baseline](../../docs/benchmarking.md) has its batches in memory and saves nothing.

| | Samples/s |
|---|---|
| shardembed, 150 steps with the final commit | 31,200; 33,200 |
| TorchRec, 1 rank per host, 10 and 15 steps | 13,100; 11,200 |
| TorchRec, 2 ranks per host, 10 steps | 8,000 |

That is 2.4 to 3.0 times TorchRec's rate with 1 rank. On 16 other machines shardembed reached 25,300
and 29,300.

## The final runs of release 0.5.0

Each row is one run, in the order of the runs.

### The rate and the loss of a tenth

496 agents have one core each: 468 members, a coordinator, two standbys and 25 spares. Three more machines run etcd,
and one of 8 cores serves the input from S3. The job has 1.87 billion rows of 128 floats, which is 4 million per member, and 100 steps of
29,952 samples on the `grid` route. No sample repeats, so commits have their real size. "This release" is 0.5.0, at revision `b3eb0058`.

| Release | Committed samples/s | Step p50; p99, s | First step, s | Exchange; commits, kB/sample |
|---|---|---|---|---|
| This one | 25,800 | 0.98; 2.6 | 3 | 336; 79 |
| 0.4.1 | 22,200 | 1.09; 5.2 | 10 | 319; 58 |
| This one | 25,100 | 1.01; 2.7 | 3 | 319; 80 |
| 0.4.1 | 23,800 | 1.00; 5.7 | 9 | 310; 60 |
| This one | 26,900 | 0.92; 2.6 | 3 | 336; 79 |
| 0.4.1 | 19,400 | 1.21; 5.1 | 17 | 311; 59 |

The median rate is **1.16 times** that of 0.4.1, and the pairs have 1.06 to 1.39. About 40% of the gain is in the first step, so a longer job gains less.
No run changed its members: replacing [slow hosts](../../docs/stragglers.md) would not repay its pause in 100 steps. Commits are larger because they
survive the loss of a third of a group, instead of two hosts.

The p99 is 2.6 to 2.8 times the median. The longest steps begin a commit, whose work then saturates the slowest hosts' only core.
All 16 commits after step 0 of this release, here and below, have the reference's digest. The runs of 0.4.1 end with one digest.

A member sends 26 MB per step. Streams without barriers, measured on 500 other machines of this type, give the roofline:

| Sender | MB/s | Allows, samples/s | Reached by the best run |
|---|---|---|---|
| Median | 148 | 172,000 | 16% |
| Slowest | 51 | 59,000 | 46% |

The median member is 40% to 44% busy, and the busiest 77% to 83%. Each of a step's four dependent hops waits for the slowest host, and the hypervisor takes 7% of the
median host's time and up to 48% of another's.

In one more run, with `commit.interval_seconds = 20`, **50 machines were destroyed with their disks**, in five ranges of ten addresses. They included the coordinator.
The next step finished on 443 hosts **45 s** later: 9 s to elect, 6 to gather and probe, 4 to plan, 21 to restore and 5 for the step.
The restore waited for the spares, which load in advance only while a coordinator runs. Eight steps were replayed, and the next commit was reported 64 s after the fault.
There was no further recovery, and the run reached its time limit at step 99.

### Beside TorchRec

Each host has 4 cores, 4 workers and 512 samples per step. The job has 16 million rows. A run is 6 passes over 786,432 samples,
which takes 113 to 151 s. The input repeats, so commits are smaller than those of a single pass.

| System | Committed samples/s | Step p50; p99, s | Exchange; commits, kB/sample | Sent per host, MB/s |
|---|---|---|---|---|
| TorchRec | 5,300 | 1.53; 2.24 | | |
| Revision `63ac81c5` | 31,300 | 0.22; 0.78 | 80; 3.9 | 168 |
| TorchRec | 11,300 | 0.68; 1.09 | | |
| This release, `f8d188f4` | 41,800 | 0.18; 0.38 | 79; 4.5 | 226 |
| TorchRec | 7,500 | 1.08; 1.42 | | |
| This release | 34,400 | 0.22; 0.49 | 80; 4.2 | 190 |
| TorchRec | 9,700 | 0.83; 1.15 | | |
| This release | 35,400 | 0.20; 0.53 | 80; 4.5 | 198 |

Of the last three pairs, this release's median is **3.65 times** TorchRec's, and its slowest run 3.0 times TorchRec's fastest. All four runs end with
one digest, but the reference was not run. [The TorchRec baseline](../../docs/benchmarking.md) ran 20 steps with its batches in memory and nothing
saved. It had one rank per host, since [more ranks were slower](#smaller-findings).
