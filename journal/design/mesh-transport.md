# The mesh: frames, sockets and threads

## Problem

In a `marketplace` step each of 4 hosts sends and receives about 70 MB in about 15 overlapping
exchanges, on 4 cores that it shares with its workers. At 5 Gbit/s that is 112 ms of link time, and
headers limit the payload to 99.3% of the link rate. The goals: over 95% utilization, an urgent
message overtakes within a few ms, and over 1.3 GB/s each way without a limit.

All figures are from `benchmarks/micro/all_to_all.py` on a 32-core AMD EPYC virtual machine (Linux 7.3,
default congestion control BBR). Other jobs shared its cores, so each table states the load.
"Utilization" is payload over link rate, with a barrier after each step. "Urgent" is the one-way time
of an 8-byte exchange to the last of 3 peers.

## First version

Frames of 256 KiB, `TCP_NOTSENT_LOWAT` of 512 KiB, one epoll thread, BBR. Idle machine, single runs.

| | Plain sockets | Mesh |
|---|---|---|
| No limit: MB/s each way; CPU ms per step | 1,679; 36 | 1,458; 43 |
| 5 Gbit/s: utilization | 92% | 90% |
| 5 Gbit/s, 4 busy processes per host | 83% | 64% |

## Scheduling was the largest loss

With busy workers, the I/O thread gets half a core, in slices longer than its buffers last.
Utilization at 5 Gbit/s with 4 busy processes, single runs on a nearly idle machine:

| | BBR | Reno |
|---|---|---|
| Equal priority | 77% | 80% |
| I/O thread with a 0.1 ms scheduler slice (`sched_setattr`) | 37% | 79% |
| I/O thread at nice -10 | 82% | 93% |
| **I/O thread at nice -20** | 90% | 94% |
| I/O thread with `SCHED_FIFO` | 90% | 93% |
| Workers at nice 10 | 88% | 94% |
| **Workers at nice 19** | 91% | 97% |
| Workers with `SCHED_IDLE` | 90% | 95% |

I expected the short slice to be the unprivileged fix. It is not: the thread lacks CPU share, not
only wake-up latency. The mesh lowers its threads' nice value where it may. Lowering the workers'
priority needs no privilege and does as well.

## Congestion control and queues

BBR stayed at about 90% under every priority. Reno reached 97%, but filled the link's queue: the
round trip rose to 12 ms and so did the urgent time. `TCP_NOTSENT_LOWAT` does not help there, because
those bytes have been sent. `SO_SNDBUF` bounds them, and equal bounds give equal shares. Reno, single
runs, light load:

| Send buffer (after the kernel's doubling) | Median step, ms | Urgent p50, ms |
|---|---|---|
| Automatic | 115.6 | 9.5 |
| 1,600 kB | 118.2 | 6.9 |
| 800 kB | 121.8 | 4.4 |
| 426 kB | 118.9 | 2.9 |
| **800 kB, frames of 512 KiB** | **115.4** | **4.5** |
| 1,600 kB, frames of 1 MiB, `TCP_NOTSENT_LOWAT` 2 MiB | 121.4 | 9.9 |

Cubic was within the noise of Reno, but an unprivileged process may not select it. Only BBR is
replaced, so a fleet that runs DCTCP keeps it. Links with random loss were not measured.

A fixed buffer would cap a long path, so the bandwidth-delay product at 25 Gbit/s is added. With
100 Gbit/s there, the noise in the handshake's round trip made the buffers differ by 1.6 times.

**A mistake.** I first replaced BBR on the established connection. A count of `hrtimer_start` showed
45,650 `tcp_pace_kick` timers in 25 steps beside 122,235 of the token bucket: a socket that has run
BBR keeps its pacing. Set before `connect` and on the listener, the count is 0.

## CPU per byte

On one core over loopback, without wake-ups, ms per 64 MiB, median of 25 alternating rounds:

| Frames of 512 KiB | Hash | Send | Receive | Hash | Total |
|---|---|---|---|---|---|
| No checksums | | 17.2 | 5.5 | | 22.9 |
| **XXH3 on both sides** | 4.8 | 11.0 | 5.3 | 2.7 | **24.6** |
| XXH3, `sendfile` from the arena's memfd | 4.6 | 9.2 | 6.4 | 2.6 | 22.8 |
| XXH3, frames of 256 KiB | 5.2 | 12.0 | 6.1 | 2.1 | 26.1 |
| XXH3, frames of 128 KiB | 5.8 | 11.6 | 7.4 | 1.9 | 27.0 |

- Checksums cost only 1.7 ms, because the sender's hash takes the cache misses from the kernel's copy.
- `sendfile` saves the copy and the zeroing of socket pages, but pays for each 4 KiB page: 7% in all.
  A buffer would also have to stay unchanged until the peer has read it, which needs acknowledgements.
  Rejected.
- A step takes about 170 sends, 180 receives and 100 polls per host, and the interpreter is 5% to 6%
  of the thread's profile. A compiled loop would gain little.
- Behind the token bucket the thread is charged 60 to 110 ms per step, and plain sockets 47 to 77.
  Much of it is the emulation: about 1,150 timers per host and step, which are slow in a virtual
  machine. Pacing in user space just below the link rate, to keep the bucket from running empty, cut
  120 ms to 94 under heavy load but lengthened the step from 138 ms to 148. It also needs the exact
  link rate. Rejected.

## The final defaults, and each option by itself

The configurations alternate every 3 steps inside one run, with 4 busy processes at nice 19 per host.
Other jobs kept the machine's other cores busy, which slows these cores too. Median ms per step, with
CPU ms in parentheses; several values are separate runs.

| | No limit | 5 Gbit/s | Urgent p50 at 5 Gbit/s |
|---|---|---|---|
| Plain sockets, one stream per step | 47 (40), 42 (36), 42 (33) | 118, 116, 118 | |
| **Defaults** | 67 (47), 58 (57), 58 (55) | 122, 126, 125 | 6.3, 5.6, 6.8 |
| 2 I/O threads | 61 (54), 48 (64) | 125, 125 | 4.7, 5.0 |
| 3 I/O threads | 62 (54), 55 (72) | 125, 126 | 4.9, 5.2 |
| BBR | 79 (62) | 135 | 4.5 |
| No bound on the send buffer | 63 (48), 56 (45) | 128, 135 | 7.1, 11.9 |
| No `SO_RCVLOWAT` | 65 (53), 55 (48) | 122, 128 | 4.8, 6.3 |
| I/O thread at nice 0 | 55 (46) | 129 | 9.3 |
| Frames of 256 KiB | 59 (44) | 128 | 4.6 |
| `sendfile` | 64 (50) | | |

Both goals are missed under this load: the link is 89% to 92% busy (plain sockets: 95% to 96%), and
the unlimited rate is 1.05 to 1.2 GB/s. They were met only by earlier configurations on a nearly idle
machine (97% and 1.65 GB/s); the final defaults were not measured on one. At 5 Gbit/s the thread is
charged 70% to 95% of a core, so it has little slack. A second thread shortens the unlimited step by
9% to 16% for 12% to 14% more CPU, which the workers would lose, and gains nothing at 5 Gbit/s.
`workers_per_thread` therefore stays 4; it was not compared in a training run. `SO_RCVLOWAT` is
within the noise.

## Many hosts

CPU ms per exchange and host, under heavy load (about 3 runnable processes per core):

| | Plain | `host` | `grid` |
|---|---|---|---|
| 64 hosts, 2 kB per pair | 3.4 | 6.0 | 3.6 |
| 64 hosts, 32 kB per pair | 4.6 | 9.1 | 8.7 |
| 64 hosts: time to connect, s | 0.6 | 0.6 | 0.2 |
| One mesh and 1,023 echoing mock peers, 2 kB | | 50 | 12 |
| The same: time to connect, s | | 2.0 | 0.16 |

Relaying padded slices without re-measuring them took `grid` from 13.9 ms to 11.7. The profile is
then flat, with system calls on top.

## Socket loops without the GIL

"A compiled loop would gain little" was wrong. It counted the interpreter's cycles, and missed what
the GIL costs in a training process. A frame took about 11 system calls and hash calls that release
it, beside a step driver that holds it a quarter of the time, and each conflict is a sleep and a
wake-up. The evidence, from `marketplace` without a link limit on a machine with steal:

| Python socket loops | Step, ms |
|---|---|
| One sending and one receiving thread | 160 |
| The same with frames of 2 MiB | 141 |
| A pair of threads per peer | 230 |

| Option | Outcome |
|---|---|
| A process for the sockets | Rejected on paper: it needs its own allocator, descriptor passing and fencing |
| A whole step as a native task graph | Rejected on paper: a second implementation of routes, redo and relocation |
| **Kernels that only move bytes** | Chosen. Python still cuts, orders and validates frames |

The sender hands a kernel the frames of each connection's most urgent message, and gets control back
when one ends or a new one arrives. The receiver gets control once per frame. By our count that is
about 300 acquisitions of the GIL per step instead of 1,500. In alternating single runs a
`marketplace` step fell from 216 ms to 170 at 5 Gbit/s and from 173 to 141 without a limit.
`multihot`, whose messages are single frames, did not change (87 and 93).

The `xxhash` package has no documented C entry point, so exchange frames have a checksum of their
own, with XXH3's multiply-and-add round. Remote calls keep XXH3, which spares the CLI from loading
Numba.

## Protocol decisions

- A connection that arrives before the local mesh exists waits up to 1 s in the handshake and is then
  told to retry. Nothing is stored for an unknown generation, so a stale peer holds no memory.
- End of stream fails only the exchanges that need that peer. Otherwise the first host to finish
  would fail the last exchange of the others.
- The header has its own checksum, because its length is used to allocate before the payload's
  checksum can be known.

## A hang with one worker per socket

A variant let one worker serve both directions of a connection, to avoid waiting for the socket's lock.
It gained no step time, and the 7-host grid test once hung with it. Does the engine lose a wake-up too?

We could not repeat the hang: not in 25 runs of that test, nor in 24,000 free-running exchanges of
7 hosts with 2 workers each. The unchanged engine passed as many. By reading, the variant has a defect
that the engine cannot have. `flush_connections` fixes its list's length before the loop and clears the
list after it. In the variant a flush can also read, and so relay a frame and append to that list. The
entry is dropped while its flag stays set, and that worker never flushes the connection again. A counter
for this event stayed at zero in our runs, so it remains a hypothesis. A flush must not read.

## The CPU time per byte

On 4 hosts of 8 workers, sockets took 1.3 to 1.5 microseconds per kB. The roofline is a C program of 4 processes with one
core each, which exchange frames over loopback (EPYC of family 26, busy machine, microseconds per kB):

| Frames | Fill and hash | Send | Receive and hash | Total |
|---|---|---|---|---|
| 256 KiB, from one reused buffer | 0.06 | 0.17 | 0.11 | **0.34** |
| The same from a ring of 16 MiB | 0.10 | 0.23 | 0.13 | 0.45 |
| The same with `sendfile` | 0.10 | 0.21 | 0.14 | 0.45 |
| 64, 128 and 512 KiB, one buffer | 0.06 | 0.21, 0.18, 0.16 | 0.13, 0.11, 0.10 | 0.40, 0.34, 0.31 |

A checksum of bytes in the L2 cache takes 0.012, so merging it into the encoder could not gain more. In a profile of the
workers, entering the kernel and `epoll_wait` took 6% of the socket time. That is all that io_uring could save, and its
requests would outlive a killed worker, so it was not built. The rest is two copies, the zeroing of socket pages, and TCP.

The excess on full hosts had three causes. The variants below alternated every 8 steps within a run of `uniform` without
packing or relocation, at 106 kB per sample, on an idle EPYC of family 25. Microseconds of a core per sample:

| Variant | Step | Sockets | Encoding |
|---|---|---|---|
| One connection per pair (a separate run) | 675 | 204 | 93 |
| 4 connections, but one per direction in use | 662 | 139 | 117 |
| **4 connections, a reused send buffer, and hashing after each call** | **640** | **129** | **101** |
| Without the further connections | 668 | 136 | 115 |
| Without the reused buffer | 647 | 129 | 110 |
| With hashing at the end of a frame | 652 | 131 | 103 |
| Frames of 128 and 512 KiB | 646, 637 | 138, 121 | 99, 111 |
| Spinning for 1 ms instead of 0.05 | 638 | 128 | 100 |
| 12 connections (a separate run) | 613 | 121 | 97 |

- **A socket has one lock for both directions,** which is held during the copy. With one connection, 16 workers of two
  hosts slept on it. Each direction now prefers another connection.
- **The worker that was sending also sent the frames of the others,** from their caches. They now take a free connection.
  A fixed connection per worker would do the same, but would multiply the bytes that are queued on a slow link.
- **Frames came from the shared heap,** which mostly returned a block that had been received a step ago.

We had expected the step to gain what the sockets do. It gains half: that machine is bound by its memory, so workers that
no longer wait for a socket slow each other. Four jobs of one host each took 364 microseconds on it.

**Receiving past the caches gained nothing.** The kernel copied into a buffer of 128 KiB in the L2 cache, and one pass hashed
it and wrote the frame with non-temporal stores, which need no read of the target. Sockets took 112 instead of 114
microseconds unpacked, and 101 instead of 103 packed. The step did not change.

**Packing pays even without a link limit** on that machine, since fewer bytes pass through memory: 522 microseconds at 81 kB,
against 557 at 106 kB. **Relocation does not:** 570 at 60 kB. It saves 59 in sockets, replies and gradients, and spends 53 on
moves and 43 on locations.

On 4 cores of a busy EPYC of family 26, release 0.4.1's exchange and this one ran alternately, with equal digests. The new tree
also has [earlier updates](step-pipeline.md#row-updates-before-the-summaries) and faster indexing. `uniform`, unpacked, at 67 kB,
in microseconds per sample:

| | 1 host of 4 workers | 2 hosts of 2 | Of which sockets | Exchange per kB, from the medians |
|---|---|---|---|---|
| Before | 91, 88, 77 | 169, 189, 176 | 38, 45, 42 | 1.3 |
| After | 92, 81, 90 | 136, 146, 140 | 25, 28, 23 | 0.74 |

Sockets are then at 0.37 per kB, against the roofline's 0.28. On the full machine of family 25 the exchange fell from 2.9 to
1.7 per kB. At 1 Gbit/s the further connections changed nothing: 315 and 311 ms, against 311 and 311.

## The passes through main memory

The target was 1.0 microsecond per kB for the whole exchange on full hosts. **It is missed: about 1.9 on family 25, and 1.3 to 1.6
on family 26.** A byte makes these passes that it would not make on one host:

| Pass | Main memory |
|---|---|
| Encode into a reused frame, and hash it | None: the row would be read anyway |
| The kernel clears socket pages and copies to them. The receiver reads them on another core | Up to 2 |
| The kernel copies to a frame of the heap, which is hashed in the cache | 1 write |
| The model or the update reads the frame. `deepfm` reads a reply again for its gradient | 1.5 reads |

A C program with one process per core has only those passes, for rows of 512 bytes and without any encoding or index. It is on the
branch `experiment-exchange-passes`, with the scripts of this section. CPU microseconds per kB, in single runs:

| Machine | Variant | Gather and hash | Send | Receive and hash | Consume | Total |
|---|---|---|---|---|---|---|
| Family 25, 4 of 32 cores | As the engine | 0.17 | 0.24 | 0.18 | 0.08 | 0.67 |
| Family 25, all 32 cores | No sockets | 0.34 | | | | 0.35 |
| | **As the engine** | 0.39 | 0.47 | 0.37 | 0.16 | **1.39** |
| | Each frame consumed at once, from one buffer | 0.31 | 0.43 | 0.31 | 0.05 | 1.10 |
| | `sendfile` | 0.48 | 0.27 | 0.38 | 0.18 | 1.31 |
| | Received through the cache, with non-temporal stores | 0.36 | 0.49 | 0.46 | 0.15 | 1.46 |
| | Rows read with `prefetchnta` | 0.39 | 0.49 | 0.39 | 0.17 | 1.44 |
| | Frames of 64, 128 and 1,024 KiB | | | | | 1.32, 1.31, 1.94 |
| Family 26, 16 cores, busy machine | No sockets | 0.13 | | | | 0.13 |
| | As the engine | 0.14 | 0.26 | 0.18 | 0.07 | 0.65 |
| | Consumed at once; `sendfile` | | | | | 0.50; 0.65 |

So on the full machine of family 25, that program adds 1.04 per kB to the reading of the rows, which is already above the target.
The engine's sockets take 0.96 against its 0.84, and 0.53 against 0.44 on family 26.

`uniform` without relocation, packed, in 4 rounds. Core microseconds per sample at the median step of 32 or 40:

| | Step | Sockets | Replies | Gradients | Model | Updates | Indices |
|---|---|---|---|---|---|---|---|
| Family 25: 4 hosts of 8 workers, 85 kB | 466, 493, 499 | 86 to 91 | 61 to 66 | 46 to 50 | 73 to 79 | 126 to 137 | 28 to 31 |
| One host of 32 workers | 305, 309 | | | | 96, 101 | 142, 140 | 17, 18 |
| Family 26: 4 hosts of 4 workers, 78 kB | 203, 229 | 41, 42 | 16, 18 | 27, 28 | 28, 31 | 39, 45 | 24, 26 |
| One host of 16 workers | 100, 100 | | | | 34, 33 | 37, 37 | 21, 14 |

| Change, on family 25 | Step | Sockets | Kept |
|---|---|---|---|
| [Half the cycles in the codec](packing.md#a-layout-without-shuffles); the step before was 467, 459, 489 | 466, 493, 499 | 86, 90, 91 | For hosts that memory does not limit |
| Frames of 512 KiB, and socket buffers of twice the size | 474, 487, 523 | 79, 82, 93 | No |
| Frames of 128 KiB; of 1 MiB, with four times the buffers (one run each; unchanged 470 and 508) | 483; 471 | 93; 77 | No |
| One connection per pair; 8 rounds; no packing (one run each) | 529; 541; 530 | 134; 99; 120 | No |

**Wrong guess:** each phase of the C program takes twice as long on 32 cores as on 4, which we took for two threads per physical
core. Fewer instructions would then have helped, and they did not. A misaligned `rep movsb`, whose target is 8 to 24 bytes after its
source modulo 4,096, also triples the receive time on that processor, but under 1% of the engine's copies can have such an offset.

**Consuming frames in the cache was not built.** It would save 0.15 to 0.29 per kB, 5% of a step. Eight concurrent micro-batches
of 64 samples read 21 MB of replies, and later rounds read the deduplicated ones again, so no buffer can be reused early. Updating a
row from its only gradient on arrival needs all hosts' marks, which come with the last round but one.

**The gradient's encoder reads 1 kB of [factors](factored-gradients.md) per vector,** because a message is ordered by feature, and so
takes twice as long as with stored gradients (28 against 13 on family 26). An order by sample would need the owner to know each
request's micro-batch.

## Details of the implementation in 0.5.0

### Routes

Many exchanges are in flight at once. Vectors are cut into frames of about 256 KiB, and between two
frames a more urgent one overtakes. The worker that encodes a frame sends it, and any worker receives.
A socket call locks its connection, so a pair of hosts has `4 * (W - 1) / peers` of them, from 1 to 16. A worker uses
a further one only while another worker is sending on the first, so a slow link has no longer queue.
Frames that are queued for one peer at the same time share a system call. The summary's
`messages_per_step` counts those calls.

### Frames

A frame of an exchange is a 40-byte little-endian header and a payload, padded to 8 bytes.

| Bytes | Field |
|---|---|
| 4, 4 | Iteration and node of the task graph |
| 2, 2 | Source and destination host. Destination 65,535 is every host of the receiver's grid column |
| 4 | The message's frame count in one of its frames, and 0 in the others |
| 4, 4 | First vector and vector count |
| 4 | Length of the payload |
| 4 | Checksum of the header, the job ID and the generation |
| 8 | Checksum of the payload |

Remote calls have their own frames of up to 4 MiB, with XXH3 checksums.

A frame with a wrong checksum, job, generation, length or node closes its connection, and nothing
of its message is delivered. Training then resumes from the last commit. Nothing is unpickled.

| Limit | Value |
|---|---|
| Samples or requests for one host and step | 2 GiB |
| Payload of a remote call | 4 GiB |
| Handshake of an incoming connection | 20 s |
| Unauthenticated connections; beyond that the oldest is closed | 4,096 |
| Threads that serve commit files | 128 |
| Threads that serve any other method | 4 each |

### System settings

None needs changing. The agent raises its limit of open files to the hard limit, and sets these
options on its exchange connections:

| Option | Value | Purpose |
|---|---|---|
| `SO_SNDBUF` | 768 KiB plus the round-trip time at 25 Gbit/s, if `net.core.wmem_max` allows it | Short queues, and equal shares of the link |
| `TCP_NOTSENT_LOWAT` | 512 KiB | Bounds the bytes that an urgent message cannot overtake |
| `TCP_CONGESTION` | `reno` if the system's default is BBR | BBR leaves the link idle between bursts |

### The all-to-all benchmark

`benchmarks/micro/all_to_all.py` measures the routes of the engine beside plain sockets, which have no
frames, priorities or checksums. It prints one JSON line per method and size, with the slowest
host's figures. The method `streams` keeps every connection busy without barriers. Its lowest, median
and highest rates over the hosts are the roofline of the links.

```sh
# The traffic of a training step, 70 MB per host in 15 exchanges.
python -m benchmarks.micro.all_to_all --test-hosts 4 --link-bandwidth 5gbit

# Small messages on real machines. Run it on each, with the same SHARDEMBED_TOKEN.
python -m benchmarks.micro.all_to_all --addresses host0:7000,host1:7000,host2:7000 --host-index 0 \
    --methods plain host grid direct --exchanges 1 --pair-bytes 2kB 32kB 1MB
```

`--tuning '{"congestion_control": "bbr"}'` changes a field of `shardembed.transport.tuning.MeshTuning`.
