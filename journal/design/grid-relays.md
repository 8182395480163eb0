# Relays that pool, deduplicate and add

## Problem

On 996 one-core hosts a `marketplace` sample cost 515 kB in 0.3.0. Relays only forwarded, so every
partial sum, repeated row and dense value crossed two links. The targets were 360 kB on 1,000 hosts, and
1.4 times the rate of 0.3.0 on 256. The cost model now predicts 337 kB, and about 1.25 times the rate,
so **the second target is probably missed.** [The last part](#relays-as-owners-and-requesters) has the
current design. The first part is about dense values, which were done first, and whose relay sums it replaced.

## Dense values

| Change | How |
|---|---|
| Fan-out | An owner sends one frame to each relay, which copies it to its column as it arrives |
| Relay sums | A host sends each column's dense gradients to its relay, which adds them to its own sums |
| Short gradients | A packed dense gradient may have 3 bits per value instead of at least 24 |
| Differences | Replicas arrive as the integer differences of their bits from the previous ones |

Bytes are counted by the engine, in kB per sample. Each row includes those above it, and the runs of a
column ended with one digest.

| | 16 local hosts, `grid` | 4 local hosts, `mlp` | 996 hosts, dense only, predicted |
|---|---|---|---|
| Before | 198.7 | 12.78 | 75.0 |
| Fan-out | 187.6 | | 57.1 |
| Relay sums | 177.6 | | 38.9 |
| Short gradients | | 12.34 | 38.3 |
| Differences | 172.0 | 11.09 | 33.6 |

The first job is `marketplace` with 2 million rows, batches of 1,024 and 32 steps. The second is `narrow`
(160 tables of 16 floats, 690,000 parameters) with batches of 2,048 and 256 steps, table-wise.

On 34 machines of one core, `marketplace` with 18 million rows and batches of 2,176 ran for 45 steps on
the grid, table-wise, in one round and without commits. All eight runs had one digest. The machines
slowed down between the two series, so **the times show a gain of 1% to 11%, and do not rank the changes.**

| | kB per sample | Messages per step | Step, ms: first and second series |
|---|---|---|---|
| Before | 267.4 | 6,260 | 331; 353 |
| Fan-out | 254.0 | 5,900 | 306; 340 |
| Relay sums | 241.6 | 5,530 | 306; 329 |
| Both encodings | 235.9 | 5,370 | 293; 351 |

**Fan-out is in the engine,** not a node of the graph. A node would wait for its whole row before it
sends anything, and would hide the source of an invalid frame.

**Relay sums reused the requests.** A relay requested updates only from the owners of its column, so
owners and clipping were unchanged, and the sums replaced the host's own in place. Three cases needed care:

- A host without samples is still a relay. Its own sums are stale, so it sends absent vectors, which
  the receiver reads as zeros. The last host of an incomplete grid can have no addend at all.
- An absent vector is accepted once per list, so a redone step makes new lists.
- Only some hosts send to a relay. The watchdog would have suspected all the others.

## The control route

With equal bytes and fewer messages, the cost model preferred the grid for control traffic on 64 hosts
of 8 cores, by 3%. With forwarding relays, the host route had been measured to be 16% faster there,
which the dense bytes do not explain. The probable cause is that each second hop waits behind vectors
in the socket buffers, and adding at relays does not change that. The grid must therefore be predicted
to gain 10% as the control route of tables on other routes. That margin is a guess, not a fit.

## Encodings

Bits per value, counted on the reference's values before anything was built. The optimizer is Adam
at a rate of 0.001, and a gradient is the sum over a quarter of a batch of 2,048.

| `narrow` | `mlp`, step 5 | `mlp`, step 250 | `dcn_v2`, step 250 |
|---|---|---|---|
| Gradient: one width per row, at least 24 (before) | 32.0 | 31.0 | 33.2 |
| **The same, at least 3** | 31.8 | 26.8 | 31.4 |
| One width and exponent per 16 values | 31.8 | 26.0 | 30.7 |
| A mask of the zeros | 31.7 | 25.8 | 31.0 |
| Parameter: float32 (before) | 32 | 32 | 32 |
| Difference, one width per row | 30.8 | 24.1 | 24.3 |
| **Difference, one width per 16 values** | 26.1 | 20.6 | 21.0 |
| Difference, 1 to 4 bytes per value | 26.1 | 22.2 | 22.6 |
| Difference, an entropy-coded width per value | 22.8 | 18.7 | 19.0 |

We had expected that differences need a length per value ([link-bytes.md](link-bytes.md)), but one
per 16 values is better than whole bytes. Gradients gain only through zeros: after 250 steps a fifth
of the `mlp` rows are zero. The other gradients have about 26 significant bits, so exact sums cannot
get much narrower.

Decoding adds about 40% to the time of an install, on one core of a busy machine. It goes to a separate
block, because an install must be repeatable after its worker was killed, and adding a difference is
not. `plan.packing = false` sends plain values. The cost model does not charge for this time.

A corrupt replica is no longer overwritten by the next update, and an owner's spreads to all hosts. Both
are detected as before. The error names the hosts whose replicas differ from their running checksums.

Sending each owner's range as soon as it is summed was not built. It saves no bytes, and
[pytorch-products.md](pytorch-products.md) predicts its gain.

## Relays as owners and requesters

The first design pooled only tables that were placed in one grid row, beside the forwarding of all others.
It needed a repair that keeps host indices, and a second set of messages. What was built is simpler: every
request on the grid goes to the relay in the requester's column, which cuts and merges requests for the
owners of its row. Pooling, deduplication and dense sums are then one mechanism, and any placement is correct.

| Question | Answer |
|---|---|
| How does one request span shards? | The row blocks of a pooled column block that share a relay are addressed as one shard, with their rows concatenated |
| What is deduplicated? | Every part with a single row, also that of a pooled bag |
| Rows that the requester owns | They go through the relay if their group has other owners, so that the relay can finish the sum. That matters with `exchange_bits` |
| A vector with one source | It is copied, not encoded again. Rounding an unfinished sum there would change the digest |
| Summaries | 996 frames of 184 bytes per host cost 5.8 kB per sample. Each column now merges its own |
| Delays for load balancing | Only first hops show their sender's delay, so a host is measured by its row and its column |

### Bytes

Predicted kB per sample, with 64 samples per host and 3,486 MiB for the job. The last five rows use today's model.

| | 997 hosts, 3.8 billion rows | 254 hosts, 920 million rows |
|---|---|---|
| 0.3.0 | 499 | 487 |
| Dense values | 449 | 448 |
| Relays, with the host route's cuts and placement | 405 | 393 |
| The grid's cuts and placement, if relays only forwarded | 417 | 375 |
| The same, if relays only pooled | 361 | 330 |
| **The same, with deduplication** | **337** | **310** |
| After the loss of 1; 17 hosts | 340; 345 | 314; does not fit |

The 337 are replies 149, gradients 137, dense values 34, block sums 9.5, IDs 5.8 and samples 2. The job on 254
hosts has too little memory for column blocks. With `commit.buffer_fraction = 0.0625` it costs 291, against 395.

**Why 0.3.0 measured 515 where 484 was predicted.** The 484 were for hosts with more memory. With the real limit
its model gives 499, and the three largest terms of the measured run. It omitted about 14 more, which grow with
the square of the host count: a frame header per pair of hosts in six exchanges, summaries and the runs of
requests. Only the parameters still have a frame per pair. We had suspected that repeated input makes
weights grow and pack worse, but the replies of a two-step input had the same size in steps 0 and 600.

| Check of the model | Predicted | Counted |
|---|---|---|
| 25 machines, kB per sample | 229.3 | Engine 226.0 to 226.6; interfaces 226.5 to 229.8 |
| 25 local hosts, replies: first; second hop | 44.0; 48.8 | 44.0; 48.8 |
| The same, gradients | 45.4; 41.0 | 44.9; 40.5 |
| One column of 996 hosts, indexed offline by the real kernels: vectors per sample on each hop | 200.2; 160.0 | 200.2; 159.8 |
| The same, kB of IDs | 5.8 | 7.1 |

At that size a host has 62 connections and about 430 messages per step. Its routing takes 40 ms to build and
1.3 MB, and the graph has as many nodes as on 9 hosts. Commits add to the interfaces' bytes.

### Placement

Each row block adds partial sums, but a host must not serve much more than its share. On 997 hosts that, and
not memory, sets the six row blocks of the small history tables. What failed on the way:

| Attempt, 996 hosts | kB | Busiest owner; busiest row, over the mean |
|---|---|---|
| Groups in rows, with the usual limit on a shard's memory | 361 | 1.12; 1.40 |
| Pooled shards may fill a host | 344 | 1.23; 1.59 |
| The bytes that a row relays are a resource of the placement | 344 | 1.27; 1.08 |
| One higher limit on the traffic of all shards | 337 | 1.65; 1.09 |
| **A high limit for pooled bags, and a low one for the rest** | 337 | 1.19; 1.08. The final swaps reach 1.13 |

Small tables lose the most to deduplication, so a row that has many of them sends far more than it receives.

A group gets consecutive hosts, so it usually stays in one row when a loss shifts the indices. A search takes
1.6 to 1.8 s of one core instead of 2.5 to 3.0, since the grid has fewer options and strategies. A repair takes
0.3 s instead of 0.16. **The price is in a recovery without a spare.** A lost column shard of up to 2 GB fits on
no survivor, so its row block is cut, and the owners of the other columns load theirs again: up to 2.0 GB
instead of 0.6. A `ShardStore` that keeps parts of a shard would avoid that.

Column blocks need 7% more memory. With a snapshot buffer of 1/8, the job on 997 hosts had 15 MiB per host to
spare before it fell back to 367 kB. Large clusters therefore go to 1/16 at once, which leaves 120 MiB.

A small message cost 0.33 ms on 64 hosts and 0.9 ms on 255 ([scaling.md](scaling.md)), but links are measured
on 64. The model now extrapolates with the exponent 0.7, which rests on those two points.

### Time

25 machines of one core, `marketplace` with 20 million rows and batches of 1,600, history tables cut by rows and
columns, `grid`, no relocation, 50 or 70 steps without commits. The runs alternated. Those with equal steps and
micro-batches had one digest. One run of 0.3.0 is omitted, since it paused and started a second generation.

| | kB per sample | Mean step of each run, ms | Median |
|---|---|---|---|
| 0.3.0 | 281 | 370, 390, 369, 366, 373 | 370 |
| Dense values only | 251 | 393, 416 | |
| **Relays** | 226 | 371, 333, 349, 327, 354, 362, 374, 343 | 352 |
| With two micro-batches in two rounds | 227 | 363, 372 | |
| With early replies | 227 | 356, 348, 353, 394 | 355 |
| Summary before the gradients, dense values after them | 226 | 372, 380, 356 | 372 |
| The same, with dense values sent during the next replies | 226 | 360, 344 | |

So 19% fewer bytes gained 5%. **The step waits for no phase, but for the core of the slowest machine.** It was busy
for 89% to 98% of every run, and the mean machine for 65%. No order of messages changes that, so the last two rows
were not kept. Early replies then stayed off by default on the grid.

| CPU ms per step, one run each | Tunnel and interrupts | Worker: user; system | Agent | Stolen by other guests |
|---|---|---|---|---|
| 0.3.0, typical machine | 152 | 28; 21 | 12 | 24 |
| Relays, typical machine | 132 | 39; 19 | 13 | 16 |
| Relays, the three slowest | 151 | 48; 21 | 16 | 68 |

The tunnel costs about 25 ms, 0.12 ms per packet and 3.7 ms per MB. Relaying adds 6 ms to the worker, and late
block sums and pre-images most of the rest. **For 254 hosts those rates predict 1.25 times the rate of 0.3.0.** The
cost model, which charges only the bytes and messages, predicts 1.47.

One longer run with default commits took 432 ms per step, and one of 0.3.0 took 392. The cause was
[an estimate of the commit's cost](commit-interval.md) that was ten times too low. The corrected code was not timed.

### Not built

- **Cold rows.** Three quarters of a host's bytes are proportional to the traffic of its grid row. If the slowest
  hosts shared a row that holds large, rarely read shards, a step would approach that of the typical machine: up to
  a quarter less. It needs host speeds under network load, and a change of the members' order.
- Passing a slow host's only micro-batch to another. That host then delays two of the four hops: the model predicts a
  step that is 17% longer.
- Direct connections for the block sums of tables that span rows would save under 5 kB.
- A grid of 8 columns and 32 rows saves about 4% of the bytes on 256 hosts, and adds a quarter to the messages.

## No barrier at relays

On 500 machines a step was four dependent hops, and a relay sent nothing until its whole first hop had arrived.

**What can be gained.** A host that is always slow gains nothing: it is also a relay, and its own link is busy for all four hops.
The barrier costs time if the late host changes from hop to hop, or if one connection stalls. The other relays then have a whole
second hop left to send, instead of the sums that need the late vectors.

| Option | Result |
|---|---|
| Forward after each arriving message | Not built: up to 31 times the messages of the second hop, each under 6 kB on 1,000 hosts |
| Always two parts | Not built: twice the messages even if no host is late |
| A task for each arriving frame, with a counter per sum | Not built: it needs lists from vectors to sums, and tasks that are queued again |
| **Static nodes that are released when 9, 3 and 1 messages are missing** | Chosen. The engine gained one kind of edge |

Such a node sends the complete sums only if they have 32 KiB per destination and the first hop is still incomplete. A host whose
core is the limit usually finds it complete, and sends one part. A sum is absent from the other parts, which costs 2 bytes each, and the
last part counts the frames of all. Early replies are one more part, so their two Python tasks at the relay are gone. Dense gradients
keep the barrier, since each of their sums needs every source.

`benchmarks/multihost/late_hosts.py`, with 16 hosts of one worker on 4 cores of a busy EPYC of family 26, links of 150 Mbit/s,
`marketplace` with a million rows, 64 samples per host and one round. The link alone needs about 615 ms. Mean step in ms, from 10 to 20 s of each condition:

| | No late host | Pauses of 0.2 s | Slow for 0.2 s | Always at half rate | Messages per step |
|---|---|---|---|---|---|
| Barrier, alternating with the next row | 645, 642, 653 | 805, 808, 799 | 805, 774, 804 | | 1,357 |
| **Parts and early replies** | 640, 643, 640 | 734, 726, 729 | 722, 729, 737 | | 1,621 |
| First version, single runs: barrier | 647 | 817 | 788 | 1,202 | 1,694 |
| Parts alone | 675 | 767 | 752 | 1,214 | 1,842 |
| Parts and early replies | 643 | 722 | 726 | 1,208 | 2,635 |

So both together halve the cost of a late host, and each gave about half of that in the single runs. In a series that was abandoned because two jobs
disturbed each other, parts alone took 656, 803 and 1,207 ms with 1,387 messages, the barrier 1,015, 804 and 834, and both 649, 698 and 727.
**The gain of parts alone is therefore not established.** Neither was timed on real machines, where a message costs CPU time.

The first version cut early and late replies each into the frames of the whole list, and a relay's sums into frames of half the size,
because their capacity allows for float64. Counting each part's own bytes removed 20% of the messages with the barrier and 38% with both changes.
Early replies still add a message per peer and hop, and its acknowledgment.

## Details of the implementation in 0.5.0

### Routes

`grid` arranges any number of hosts in rows of `ceil(sqrt(H))`. Between a requester and an owner is one
*relay*: the host in the requester's column and the owner's row. A host with slow cores or an extra micro-batch relays
nothing if that is predicted to be faster. The other hosts of its column then share that work.

| Traffic | What the relay does |
|---|---|
| Replies | It requests a row once for its whole column. It adds the partial sums that its row has of a bag, and sends one vector |
| Gradients, dense ones too | It adds those of its column for each row, and copies a bag's gradient to the owners of the bag |
| Summaries | It merges those of its column |
| Dense parameters and replicated rows | It gets one copy for its whole column |
| Samples, block sums and moved rows | It forwards them. Small payloads of its row share a message |

A relay does not wait for a late host with the replies and gradients that need nothing from it. When at most 9, 3 and 1
of its sources are missing, it sends the complete sums, if they have 32 KiB per destination. Smaller messages are not divided.

Sums are exact, so the route changes no bit of the model. The planner puts the row blocks of a pooled
column block in one grid row. After a loss, later hosts move up in the grid, which adds some partial sums.
