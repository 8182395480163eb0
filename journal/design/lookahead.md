# Lookahead across steps

## Problem

On 64 hosts of 8 workers, release 0.3.0 sent 146 MB/s per host, where streams without a barrier reach
a median of 290 (slowest sender 217, slowest receiver 209). Its trace shows four dependent phases:

| Phase | Ends at, ms |
|---|---|
| Block sums, on the last host | 122 |
| Late moves, which waited for those | 167 |
| Replies, which waited for those | 266 |
| Gradients and summaries | 383 |

Unless stated, a figure is the mean step of one run of 64 to 96 steps of `marketplace`, with 512 samples
per host and without a commit. "16 hosts" have 4 cores and 64 million rows, and "64 hosts" 8 cores and
512 million. The machines are virtual, their links are tunnels on their own cores, and a host's speed
can halve for a minute. Equal runs differ by up to 15%, so smaller differences prove nothing. All runs of
one job ended with one digest. [load-balancing.md](load-balancing.md) has the work on slow hosts.

## Which vectors can wait

Simulated vectors per sample on 64 hosts. A row is *cold* if the adjacent step does not use it.

| | Without relocation | With |
|---|---|---|
| Early moves | | 63 |
| Late moves | | 15 |
| Replies and gradients of cold rows and bags | 135 | 15 |
| Other replies and gradients | 144 | 109 |

Nearly all cold rows have one user, so relocation already is the lookahead, at half the bytes. Late
gradients take another 7 of 202 vectors off the critical path, and a quarter of the bytes without
relocation. They [gain nothing](#paired-comparisons) in either case.

## Changes

| Change | Hosts | Before, ms | After, ms | Kept |
|---|---|---|---|---|
| No reply waits for a move | 16 | 218, 219, 217 (0.3.0) | 203, 203 | Yes |
| Control traffic on the `host` route, and 2 rounds. Medians, with a commit | 64 | 347 | 291 | Yes |
| Late updates of column shards, sent directly | 64 | 290 | 290 | With the next |
| Their block sums striped over 8 paths | 64 | 290 | 270, 267 | Yes |
| 2 rounds instead of 1 | 64 | 270 | 267 | The planner chooses |
| Early replies as background frames, without relocation | 16 | 308, 234, 247, 234 | 290, 285, 229, 216 | Only after the [paired comparisons](#paired-comparisons) |
| A window for background frames | 16, 64 | See below | | Yes |

**Reads of vacated slots.** A row's other users used to wait for its move, and then for the new holder's
reply. They now request the value from the old slot, which stays intact for three steps, and send only
the gradient to the new one. That costs a second request and an order, about 17 bytes per use. Rejected
on paper: not moving such rows (3.4% more bytes), and a third class of replies (more messages).

**The control route.** A limit of 32,000 predicted messages per step forced summaries, block sums and
dense traffic onto the grid, where each waits in two queues. The `host` route makes 52,000 system calls
per step instead of 43,000, but the same 2,000 packets per host. Streams with segments of 15 kB were as
fast as with 60 kB, and with 4 kB a quarter slower, so a packet costs about 2 kB of link time here. The
limit is gone.

**Late updates.** Only 16% of the updated rows of the pooled tables are read by the next step. All column
shards of a row get the same requests, so each finds that set from the next step's index, without a
message. The engine gained an edge to a later iteration for that. The others are updated during the
next step, and their gradients from the host's own model are copied first.

By itself that gained nothing. A busy link gives each of 63 connections an equal share, about 4 MB/s, so
740 kB of late block sums took 170 ms on their one connection. The step could not finish without them,
and the next summary waited for that: the slowest host sent it 110 ms after its model had ended. Striped
over relays they cross twice, which adds 1.6% to the bytes, and arrive 90 ms sooner.

## Background frames

A phase has about 200 kB per pair of hosts, and a socket buffer takes 768 kB. Priorities within a
connection therefore order nothing: in 0.3.0 the early moves left before the replies of the running step.
The engine now holds such frames in one queue per host, and limits their unacknowledged bytes.

It does what it should. Without a limit, the early moves had arrived 113 ms before their step on 16 hosts,
and with 1 MB they arrived 47 ms into it. **None of these runs shows a gain in time.** Windows that alternated every 8
steps within one run:

| Job | Window: mean step, ms |
|---|---|
| 16 hosts | None: 198; 1 MB: 200; 3 MB: 215 |
| 16 hosts | None: 192; 2 MB: 184; 5 MB: 188 |
| 16 hosts, 1 round | None: 210; 2 MB: 213 |
| 16 hosts, early replies | None: 223; 4 MB: 226; 1.5 MB: 232 |
| 64 hosts | 4 MB: 273; 1.5 MB: 267; 0.6 MB: 273 |
| 4 hosts on one machine, 1 Gbit/s; separate runs, medians | None: 425, 422; 4 MB: 425, 426; 0.5 MB: 424, 425 |

The reason is in the traces of the interfaces. The fast hosts have gaps, but the slowest host's link is
busy in every tenth of the step, so the order of its bytes does not matter. Smaller socket buffers
(`TCP_NOTSENT_LOWAT` of 64 kB, with 200 and 400 kB) gave 223 and 196 ms against 195.

In 0.5.1 the window is 1 MiB from 64 hosts on, and 4 MiB below 32. On 64 hosts with 14% steal time, windows alternated every 3 or 5 steps
within two runs with relocation. Against 4 MiB, and steps of about 390 and 430 ms, 512 KiB gave -30 ± 12 ms in the first run. In the second, 1 MiB gave
-12 ± 12 and 256 KiB -14 ± 19. That is about 4%, at two standard errors. The windows of 32 to 63 hosts, and of the grid, were not measured.

## Paired comparisons

Separate runs cannot resolve a few percent. A prototype therefore switched each design on and off within
one run, in blocks of 4 to 7 steps. Each design had its own random order, so one run measures several. The
first step of a block is left out. A cell is the change of the mean step in ms, with its standard error.
The code for a design's bookkeeping ran in both states, so a cell omits that cost.

All runs were on the same 16 hosts of 4 cores, with 64 million rows and an input of 96 steps that repeats.
Runs of equal length ended with equal digests. Streams sent 336 MB/s on the median host and 216 on the
slowest, and 117 and 109 with links limited to 1 Gbit/s.

| Design | Relocation; 189 ms, 480 steps | The same at 1 Gbit/s; 430 ms, 288 steps | No relocation; 272 ms, 288 steps | No relocation; 254 ms, 384 steps | Kept |
|---|---|---|---|---|---|
| Early replies | -2.0 ± 2.9 | -3.1 ± 7.5 | **-16 ± 7** | **-26 ± 7** | Without relocation |
| The background window | -0.5 ± 2.9 | -4.7 ± 7.5 | -6.6 ± 7.8 | -9.6 ± 8.0 | Yes |
| Late gradients and their updates | -5.2 ± 2.8 | +11 ± 7 | +4.4 ± 7.9 | | No |
| Other cold rows updated after the next replies | 0.0 ± 2.9 | +12 ± 7 | -0.5 ± 7.9 | | No |
| Early moves and replies only after the host's gradients | +0.7 ± 2.9 | -8.9 ± 7.4 | +14 ± 8 | | No |

**Early replies** gain 6% and 9% without relocation. Splitting the lists takes 4 ms of CPU time per host and
step, of 230. A job that its cores limit would lose that, but `marketplace` then needs several Gbit/s per
worker. They are now automatic from 8 hosts. Fewer hosts showed no gain ([task-graph.md](task-graph.md)),
and the `grid` route was not measured. Relocation still wins by far: 190 ms against 240.

**The window** gains 2.9% ± 1.4% in the blocks with early replies, and 0.5% ± 0.9% in the others, over
these four runs and the two below. It stays for early replies. It was not compared on 64 hosts.

**Late gradients.** After indexing step t + 1, an owner sent each requester one byte per gradient of step t:
whether all its rows are cold. The requester split its list, and sent those gradients as background frames
until the replies of t + 1 had arrived. No second gradient buffer was needed, since a frame is a copy. That
covered 11% of the gradients with relocation and 43% without. The early moves of t + 2 then had to wait for
the late updates. The prototype's bookkeeping, in NumPy, took 23 ms of CPU time per step.

Two more runs with relocation, of 864 and 576 steps of about 200 ms:

| Change | ms |
|---|---|
| A window of 4 MiB; of 1 MiB | -2.7 ± 4.0 and -3.3 ± 3.2; -5.0 ± 3.8 |
| Early moves sent after the host's last reply; its gradients; the first round of others' gradients; all summaries | -0.1 ± 4.8; -3.5 ± 4.3; -1.3 ± 5.3; +15 ± 5 |
| Send buffers of 256 kB; of 3 MB, instead of 768 kB | +5.1 ± 3.8; -3.9 ± 3.8 and +1.7 ± 3.2 |
| A retransmission timeout of at least 20 ms instead of 200 | +2.0 ± 2.7 |
| No spinning before a worker sleeps | +1.8 ± 2.7 |

Wrong guess: that tail losses stall steps. A host has 2.5 loss probes per step, nearly all spurious, and one
timeout in 70 to 1,000 steps.

## The critical path on 16 hosts

Milliseconds after the median host had the previous step's summaries, in a plan with column shards. The
first, median and last host are chosen anew in each step. Clocks agree within about 20 ms.

| Event | First | Median | Last |
|---|---|---|---|
| The previous updates end, and replies are sent | -11 | 21 | 70 |
| The previous step's dense parameters are installed | 27 | 52 | 71 |
| The last reply arrives | 87 | 115 | 158 |
| The model ends | 97 | 128 | 173 |
| The dense gradients are summed, and sent with the summary | 105 | 137 | 184 |
| The last embedding gradient arrives | 168 | 193 | 241 |
| The last summary and the last dense gradient arrive | 172 | 197 | 242 |

**The largest item is the wait for one host**, whose model ends 45 ms after the median's. It is the same host
as in the step before in only 16% of the steps, so no feedback can relieve it. On one host the hypervisor
withheld 11% of the CPU time, and the tunnel needs a whole core.

Most links are idle in the last quarter of a step, so the early moves seemed to be misplaced: they compete
with the replies. Sending them in that gap did bring the median host's replies 15 ms forward, but the last
host's only 8. That host has no gap, and its moves then delay its next replies. Every change of order
failed for this reason. What remains is fewer bytes, or steadier machines.

**Sending each dense range as soon as it is summed** was not built. The sums take 8 ms, while the embedding
gradients occupy the link, and the dense gradients arrive within 4 ms of the last of those. The new
parameters arrive 50 ms before the model needs them.

[commit-pacing.md](commit-pacing.md#low-priority) has commit traffic at low priority.

## Large batches

A batch of 131,072 was slower than one of 32,768 for two reasons. The planner did not relocate rows for it,
so a sample took 118 kB instead of 107. And its block sums, four times as large on the same few
connections, took up to 600 ms of 1,557. With relocation and late updates the step took 1,096 ms, before
striping.

With all changes and on other machines, it trained 84,800 samples/s, three minutes after 80,000 with the
small batch.

Wrong guess: that larger bursts overflow the tunnel's queues. Retransmissions rise from 8 to over 100
per host and step, but equally in the fast run. A first attempt on 16 hosts seemed to reproduce the loss
(1,013 ms against 4 times 218); its trace showed one host that was slow throughout.

## Result

[scaling.md](scaling.md#040-on-16-hosts) has the series on 16 hosts, of `e598856`. **The target of 3.5 times
TorchRec's rate is met, by less than the runs vary:** the three pairs have 3.54, 3.78 and 3.55. The hosts had 4
cores, where earlier comparisons had 8; TorchRec then reached 6,000 to 13,100 samples/s. The single run of 0.3.0
had 3.2 times, so all of this work gains only 10% at that size. The automatic interval was 20 to 40 s, and a
commit of the second run cost 1.0 to 1.4 s. Streams were not measured on these machines.

[It also has](scaling.md#040-on-64-hosts) the series on 64 hosts. **The target of 1.5 times
0.3.0's training rate is narrowly missed:** the two pairs have 1.48 and 1.45, and committed 1.48 and 1.17.
The machines slowed down meanwhile, and 0.3.0 ran second in each pair, so the ratios may be too high: the
two middle runs give 1.15. On the earlier 64 machines, before striping and with `plan.route=host`, the ratio
was 1.30 (103,300 and 79,500 samples/s), and 1.57 with batches of 131,072 (117,400 and 74,900).

On one machine of 8 cores, with 4 hosts of 2 workers, as medians of 3 alternating runs:

| Case | Committed rate over 0.3.0's |
|---|---|
| `marketplace`, 1 Gbit/s | 0.97 with the oscillating balancer; then 1.02 (0.3.0: 2 runs) |
| `marketplace`, no limit | 0.99 |
| `multihot`, `long_bags`, `mixed`; 2.5 Gbit/s | 1.00, 1.01, 1.04 |
| `narrow`, 2.5 Gbit/s | 0.97, and 0.96 in a second series. Both releases chose varying plans, and single runs ranged from 64,900 to 84,900 samples/s |

These runs include the release's other changes, such as pre-images. The other cases of
`benchmarks/throughput` were not run.
