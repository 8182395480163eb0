# What broke on 16 to 1,000 machines

docs/scaling.md has the conditions and results. The runs on up to 256 hosts used an earlier cost
model than the run on 1,000, and the model was refitted on one machine again after all of them.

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
