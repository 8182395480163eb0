# Dense traffic

## Problem

MLPerf's DLRM-DCNv2 has 16 million parameters. On 4 hosts of 4 workers with a batch of 4,096, each host sends
58 MB of exact gradient sums and 35 MB of parameters per step: 150 ms at 5 Gbit/s, beside about 200 ms of products.
In release 0.4.1 the links carried none of it until the last product had ended, and the cores then waited.
The dense rows also cost 200 µs of CPU time per sample outside the model:

| Work | Cause |
|---|---|
| Indexing | Each of 125,000 dense rows was a request, which every step listed, sent and sorted again |
| Encoding and clearing | 128 MB of sums were written to memory, read again, and cleared in a third pass |
| Replicas | 2.2 ns per value, where the memory allows about 0.7 |

## Decisions

**The lists of the dense rows are built once per plan.** They go through the same kernels as other gradients, for
relays, clipping and updates. Every host sends all rows, also to itself, so no later task reads an accumulator, and
nothing redirects references to expansions. A host without samples sends zeros, in 50 bytes per row.

**The task that sums a range of a deferred weight gradient sends it.** It adds the host's stored operands into an
accumulator of its worker and encodes that from the cache. The shared sums of such a tensor are neither cleared nor
resident, unless a micro-batch could not defer its gradient. Those addends are then moved to the range first.

- Ranges go to the other hosts in turn, and the host's own come last. Owners have consecutive rows, so layer order
  would make all hosts send to one.
- A range ignores the owners' boundaries. The first version cut there, which on 1,000 hosts would have read a layer's
  stored inputs once for every 4 rows of its matrix.
- With deferred gradients, the embedding gradients precede the dense frames, so row updates run while the links are busy.
- The summary follows the last product, so no dense update precedes the check for finite gradients.

**Differences of replicas are packed without branches.** Adjacent groups of 16 values differ in their bit counts, and
the loops over their masks were mispredicted. A benchmark that repeats one frame hides this: there the old decoder
took 0.22 ns per value and the new one 0.33. The decoder now also computes the checksum's change, which alone had
taken 0.75 ns. The bytes are the same. Nanoseconds of one busy core per value, over 16 million values, three runs:

| | Before | After |
|---|---|---|
| Encoding | 1.94; 1.70; 1.68 | 1.01; 0.82; 1.21 |
| Decoding and install | 2.50; 2.04; 1.77 | 0.88; 0.98; 1.04 |

RESULTS

## Not built

| Option | Why |
|---|---|
| An update and a publication per layer | No dense update may precede the last product of all hosts, and from then on the links are busy anyway. By calculation it hides only the last install, 4 ms of 300 |
| A forward pass that waits for each layer's parameters | It could hide the 57 ms of parameters at 5 Gbit/s, and nothing without a link limit. Owners would need interleaved rows, since the first layers now all cross one host's link, and a worker would have to install frames inside its micro-batch |
| Sending during the backward pass | The same consecutive rows: each owner's link needs 95 ms, and the first owner's would begin last |
| Sending the operands instead of the gradient | 4.1 million values for a layer of 1.8 million, at 1,024 samples per host |
| Dense sums of 16 bits on a shared quantization step | [It gave wrong results](arithmetic.md#what-failed-shared-quantization-steps) at 44 bits |
| A kernel of its own for dense updates | The general one takes 4.2 ns per value from 4 hosts, which is 13 GB/s of one core's memory traffic |

Finer encodings of the exact sums save at most a tenth. Bits per value with headers, counted on DLRM-DCNv2's gradients
for random inputs after 12 steps, as the sum over 1,024 samples:

| Micro-batch | Significant bits | One width per 128 values (used) | Per 32 | Per 16 | 32 bits, and a mask for longer values |
|---|---|---|---|---|---|
| 64 | 27.1 | 38.0 | 35.8 | 34.9 | 35.9 |
| 256 | 23.4 | 31.5 | 30.2 | 29.7 | 30.8 |
