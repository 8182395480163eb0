# Dense traffic, and relays that add

## Problem

On 996 hosts a `marketplace` sample cost 515 kB in 0.3.0, of which dense gradients and parameters were 75.
Relays only forwarded, so each crossed two links. On small clusters dense values can be most of the
traffic. The target of 360 kB on 1,000 hosts **is missed**: the cost model predicts 442 kB, where it
predicts 484 for the earlier code. No run of that size was repeated. The last section has the rest.

## What was built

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

**Relay sums reuse the requests.** A relay requests updates only from the owners of its column, so
owners and clipping are unchanged, and the sums replace the host's own in place. Three cases need care:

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

## Not built: pooling at relays

On 996 hosts the planner cuts each of the 20 history tables into 4 column blocks and 12 to 32 row blocks.
Their 18 bags and 150 lookups per sample then need 99 partial sums, which cross two links each. If the
row blocks of one column block are all in one grid row, a requester's relay in that row sees them all.

| Computed, kB per sample | Forwarding | Pooling at the relay |
|---|---|---|
| Replies | 88 | 52 |
| Gradients | 75 | 44 |

That would give about 375 kB, so the target also needs deduplication at relays (8%), or fewer row blocks.

1. **Placement.** The 80 column blocks are assigned to full grid rows, and their 1,248 shards are balanced
   within those. Halving a shard and repairing a plan must keep that, or fall back to forwarding. A
   lost host shifts the grid position of every later host, so a repair would have to keep host indices.
2. **Requests.** The requester sends one request per bag to the relay, which is in its own column, with
   table positions instead of local rows. The relay cuts it into requests to the owners of its row. That
   is one more index node and hop, three steps ahead. Owners are unchanged.
3. **Replies** already take this path. The relay adds them with `encode_sums`, whose sources may be
   received vectors. The sum is finished unless the table has hot rows.
4. **Gradients** must take the reverse path, column first. The relay sends each one to the owners of
   its bag. Both hops are `add_all_to_all` with `Peers`, as for dense gradients.
5. **To settle:** a relay's node waits for its whole row in each round, where frames are now forwarded
   as they arrive; early replies could be absent per owner, but not per bag; and `exchange_bits` must
   round rows at the owner and the finished sum at the relay.
