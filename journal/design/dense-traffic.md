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

**An owner updates and publishes its rows in up to four parts,** so the first parameters leave after a quarter of
the update, and only the last part's install follows the last frame. Each part is a message to every host, so an
owner of fewer than a million parameters has one.

**Each part's gradients are a message of their own, and are computed before those of the next part.** Its update does not wait for the
summaries, since pre-images can undo it, and its install only waits for the host's last micro-batch. With clipping, all parts wait
for the norm. This hides the parameters only where the weight gradients take longer than their frames. On an EPYC of family 26 at
5 Gbit/s they take 85 ms beside 95 ms of frames, and one run of each gave median steps of 346 ms before and 354 after. On one of
family 25 they took 200 ms, which is enough for both; that gain was not measured by itself.

## Results

A scale model of 4 hosts of 4 workers at 5 Gbit/s: one worker per host at 1.25 Gbit/s, so that products and links
are both four times as slow. The model is `dcn` of the benchmarks, compiled, with a batch of 4,096. Median steps of
9 in ms, in three alternating runs on a busy EPYC (family 26), all with one digest and 104.6 kB per sample:

| | Runs |
|---|---|
| All gradients in the shared sums, sent after the last micro-batch | 2,293; 1,857; 1,767 |
| Deferred, and sent range by range | 1,284; 1,242; 1,254 |
| And updated in four parts | 1,230; 1,590; 1,195 |

The second row includes the cheaper accumulation of [deferred products](pytorch-products.md). Its trace shows the overlap
by itself: the last gradient arrives 41 ms after the last product, where the bytes alone take 370. In the slow run of
the third row, one host's micro-batches took 846 ms instead of 510. The parts gain about 4%, which is within the noise.

| A step of 1,207 ms in the second row | From | To |
|---|---|---|
| Micro-batches | 0 | 504 |
| Weight gradients, beside their frames | 506 | 834 |
| The last frames, the update and the publication | 834 | 902 |
| Parameters on the link | 902 | 1,189 |
| Their install, and the next replies | 1,189 | 1,207 |

**The cores still wait for about a quarter of a step at this link rate,** for the parameters.

The requests of the dense rows had hidden an error of the cost model, since its test allows a share of each counter's
mean. With relocation it omitted the requests for vacated slots, 5% of all, and counted moved rows at their owners.
Both were corrected, and the test's limits stayed.

## Not built

| Option | Why |
|---|---|
| Exact sums in a fixed 48 bits, without bit planes | Encoding and decoding take 1.6 ns per value with AVX-512 and 2.7 with AVX2. The estimated gain is 1% to 2.5% of a step, for a quarter more bytes |
| A forward pass that waits for each layer's parameters | **The next gain:** up to the 57 ms of parameters in a step of 300 at 5 Gbit/s, and nothing without a link limit. Owners would need interleaved rows, since the first layers now all cross one host's link, and a worker would have to install frames inside its micro-batch |
| Sending during the backward pass | The same consecutive rows: each owner's link needs 95 ms, and the first owner's would begin last |
| Sending the operands instead of the gradient | 4.1 million values for a layer of 1.8 million, at 1,024 samples per host |
| Dense sums of 16 bits on a shared quantization step | [It gave wrong results](arithmetic.md#what-failed-shared-quantization-steps) at 44 bits |
| High bits of packed sums in 32-bit lanes | 67 instead of 82 ns to encode a row, or 0.2% of a step |
| A kernel of its own for dense updates | The general one takes 4.2 ns per value from 4 hosts, which is 13 GB/s of one core's memory traffic |

Finer encodings of the exact sums save at most a tenth. Bits per value with headers, counted on DLRM-DCNv2's gradients
for random inputs after 12 steps, as the sum over 1,024 samples:

| Micro-batch | Significant bits | One width per 128 values (used) | Per 32 | Per 16 | 32 bits, and a mask for longer values |
|---|---|---|---|---|---|
| 64 | 27.1 | 38.0 | 35.8 | 34.9 | 35.9 |
| 256 | 23.4 | 31.5 | 30.2 | 29.7 | 30.8 |

## Details of the implementation in 0.5.0

### Micro-batches and state

| Element | Behavior |
|---|---|
| Buffers | Every micro-batch starts from the step's values. The step adds the mean of their changes, without micro-batches of only skipped rows, in float32, so a value that a step shrinks by a large factor keeps the absolute precision of the earlier one. Integer buffers count exactly up to 2^24 |
