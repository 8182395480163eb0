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

No profile was taken, so the cause is a hypothesis: 1,000 hosts connect within a moment, each
connection costs a thread and a handshake, and a heartbeat that times out is retried at half the
interval on a new connection. Load then rises when the coordinator is slow, until its lease renewal
misses 11 s. The tunnel, which sets up a link per new peer on the same core, adds to it.

Untried, in order: spread the first heartbeat and back off retries in proportion to the host count;
delay the candidacy of hosts with fewer cores; send heartbeats through the tree that commands use;
plan in a separate process (11 s for the first plan and 6 s after a loss, on 4 cores).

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
