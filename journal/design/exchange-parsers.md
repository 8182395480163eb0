# Truncated frames, invalid messages and stale kernels

## Truncated frames

After a partial `sendmsg`, `send_frame` took a frame as sent if its last segment had no bytes left.
The `grid` route ends a frame with an empty segment whenever the last relayed payload is empty. The
rest of the frame was dropped, and the receiver waited for it. Tests missed it because their frames
fitted in the socket buffers. The kernel now adds up the unsent bytes of all segments. Removing empty
segments in the relay would have left the fault for any other caller.

With 32 KiB send buffers, the new test times out on 0.2.0 for `grid` and passes for the other routes.
`train` on 16 local hosts with `grid` and 8 KiB send buffers:

| Workload | 0.2.0 | Fixed |
|---|---|---|
| `demo`, 500 steps | No recovery: it does not trigger the fault | No recovery; the reference's digest |
| `long_bags` in 2 files, 40 steps | 10 recoveries and no commit after step 0 in 100 s | No recovery |

## Invalid messages

Frames have checksums and peers are authenticated, so an invalid message means a bug or corrupted
memory in the sender. It must cause a recovery, not an access out of bounds.

| Message | Was accepted |
|---|---|
| Vectors | An absent header in any phase, which left a reference uninitialized. Bit counts of 3 to 23, whose vectors are shorter than what the decoder reads |
| Samples | Any bit width, bag length, ID count and ID |
| Row locations | An invalid holder or slot, which was clamped to another row. A move from a host to itself |
| Requests, queries, replicas, block sums | Unread bytes |
| Checksums | Any length |
| Metrics | Nothing, but the error was not a `PeerError` |
| Plan | Locations or directory entries that overflow an int32. The planner now stays below both limits |

A flag that allows absent headers in the two reply phases would still accept a vector that is absent
from both messages. Instead the sign of a vector's width allows one absence, and the parser clears it.

`NUMBA_BOUNDSCHECK` does not cover loads by address, which is how kernels read messages. The fuzzer
therefore also ends each message at an inaccessible page, and checks the result of each accepted one.
It runs 3,000 seeded mutations per parser. Compiling the checked kernels takes about 30 s of CPU time,
so the test keeps them in pytest's cache.

## Stale kernels

A kernel's cache stamp hashes the files that it imports. A regular expression found only absolute
`from` imports of modules; the syntax tree now gives all forms, packages and cycles. That took 0.12 s
for the 39 files of all kernels on a busy machine. Hashing the whole package would be simpler, but
any edit would then cost about two minutes of CPU time. The stamp also has the bounds check setting,
so that a checked run never loads unchecked code.
