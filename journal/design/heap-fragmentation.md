# Blocks that grow slowly

The workers' heap had a free list for each of four size classes per doubling, and no way to move
memory between classes. Bags that grew from 4 to 400 IDs in 200 steps left a full set of blocks in
every class on the way: 1,217 MiB of shared memory per host, against 581 MiB for constant bags of 400
(2 hosts, batches of 2,048, one `dedup` table of 64 columns).

| Option | Outcome |
|---|---|
| Return idle blocks with `MADV_REMOVE` | Not built. Most blocks are smaller than a huge page, and a wrong guess costs page faults in every step |
| Merge on each free, as TLSF does | Not built. Each frame would touch its neighbors' headers under the heap's lock |
| Merge after the heap has grown by a fixed share | Not built. Sizes that oscillate would add that share in every cycle |
| Merge only when the heap would otherwise grow (chosen) | 541 MiB for the growing bags, 564 MiB for the constant ones |

An allocation that finds a cached block does what it did before, plus one decrement. A merge walks all
blocks, so it waits for as many allocations as there were blocks after the last one.

In the model of `tests/engine/test_heap.py`, the peak relative to 40 steps of the largest size is:

| Sizes | Before | After |
|---|---|---|
| One cycle of 400 steps, up and down | 3.37 | 1.23 |
| 5, 20 and 60 cycles | | 1.32, 1.39, 1.46 |
| 2,000 steps of the largest size | | 1.21 |

The memory is reused but not returned: it stays at its peak until the plan changes. The agent's arena
has the same size classes, but needed no change to reach these figures.

Numba 0.68 cannot infer the type of an assignment expression in these kernels, so they have none.
