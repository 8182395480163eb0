# Memory budget

## Problem

Release 0.5.0 limited only the workers' heap, and gave it all unplanned memory. Pre-images, input
vectors, activations, the scores of the grouped AUC, the planner's sample, decoded batches and the
shuffle window could each grow until the kernel killed the agent
([the bugs](../bugs/unbounded-allocations.md)).

The rule now: an allocation that grows with the input is planned, has a constant limit, or is drawn
from the host's budget.

| Allocation | Limit | Beyond it |
|---|---|---|
| Heap, pre-images, input vectors, activations, operands, keys of early replies | The budget: all memory that the plan gives to nothing else | A worker fault that commits the finished steps |
| The samples that the agent holds: encoded ranges, a shuffle buffer that is being decoded, and the shared copy | Their planned size, and then the budget | The same |
| Scores and keys of the grouped AUC | 8 MiB per store | A temporary file, which the disk check counts |
| The planner's sample | 2^23 decoded IDs | Fewer samples |
| A Parquet batch | 64 MiB of decoded values, and a sixteenth of the free memory | Fewer rows |
| Crosses of lists | 2^21 pairs per batch | Fewer rows |
| The shuffle window | Planned | The job is refused |

Not bounded: ORC strings that are much longer than the mean of their file, and such lists with LZO compression; a single row; and dictionary-encoded strings
that are much longer than those before them, for one batch. The undo log of dynamic tables' keys is planned for
the usual step, but is not drawn from the budget.

## The budget

The arena's first page has the limit, and the high-water size of each growing block. A process writes
its block's new size and sums all of them, so the heap's kernel and Python need no common lock. Two
simultaneous requests may both fail, or exceed the limit by one request. A freed block counts while
its pages are resident, since the next generation reuses them.

The limit excludes what the plan gives to the tracking of rows, readers, shuffling, metrics, the coordinator and PyTorch's
activations, which 0.5.0 left to the heap. In 24 steps on 2 hosts, the buffers of `marketplace`, `uniform`, `multihot` and
`long_bags` took 79%, 76%, 99% and 103% of their planned size. The limit is about 60 MiB above that size on a full host.

That was not enough for a step with 16 times the usual IDs on a host of 3.2 GiB, which had one OOM kill among its
faults: the agent decodes and copies such a step outside the budget. A margin of up to 480 MiB per
decoding thread gave four runs without a kill, at peaks of 3.11 to 3.19 GiB, but a larger step exceeded it.

The agent's samples now count ([the bug](../bugs/input-outside-the-budget.md)). The plan gives them the shuffle window, 32 MiB per thread and four copies of what
the host decodes of a usual step, and the budget has any excess. Counting all of them was rejected, because the heap keeps its peak: it would take the
window's memory between two extents. The margin remains for what is not counted: 240 MiB per thread for one batch, and an eighth of the unplanned memory for the
private arrays of the index kernels, which took 94 MiB beside a heap of 930. It is at most half of the unplanned memory.

A thread cannot pause within a batch. The encoded ranges of its latest batch, up to 160 MiB, therefore count as the reader's memory, like the decoded
batch: the free memory limits both, and the plan has a batch of 8,192 rows. Planning a whole row group was rejected, since a host with little free memory streams it.
An intermediate evaluation has a second loader, whose 32 MiB per thread and four copies are planned too. Its batches are left to the margin.
Its steps also have indices of their own, so the plan has those twice. On one host with dynamic tables, they raised the heap from 41 to 70 MiB, and from
116 to 251 with four times the batch size. On two hosts, they raised it from 131 to 207 MiB for a planned 104 more, and from 208 to 360 with dynamic tables,
whose buffers the plan has only once. The plan has no second copy of the replies either: with rows of 128 floats, the heap grew by 77 to 138 MiB for a planned 59.

As a hard limit, these terms [refused jobs that 0.5.0 ran](../bugs/input-outside-the-budget.md#real-cgroups). They are now dropped if no plan fits with them.
An evaluation that then exceeds the budget is a fault that loses no step, and fits after the recovery, when no training step is open. Adding the missing terms was
rejected for the same reason as the hard limit: the model errs by more than they do, and the budget already covers them.

Pre-images are the only buffer that a step can do without.

| Option | Result |
|---|---|
| Skip the log if it does not fit into what is left | Rejected without a run. The log is sized before the step's gradients reach the heap. A log that just fits starves the heap at every retry, and a step without a log cannot be undone if the heap then overflows |
| A fault first, then a limit of half the largest log | Chosen. The fault precedes the step's updates, so the finished steps are committed. Smaller steps keep their log, and each further fault halves the limit. It lasts until the host's shards change |

The cost is one recovery at the first such step. A later fault in a step without a log may replay
steps, as with `commit.pre_images = false`.

## Grouped AUC

Planning the scores would have refused evaluations that are merely large, and `evaluate` has no plan.
Scoring the data once per range of keys would multiply the time. So the records go to a file.
Rounds of 8 MiB attach the keys and move each group to its host, which partitions its records by
one byte of the key's hash after another until a partition fits. A single group above 8 MiB, such as
a default user ID, gets the histogram of the overall AUC. That depends on the group alone, so the
result is still the same on any number of hosts.

**Wrong guess:** that this bounded the memory. With 15 million rows the peak was 1.41 GiB for a plan
of 0.96. Each worker caches its last 64 task inputs, and the exchanged bytes were pickled by value.
They are now in the arena, and the peak is 0.97 GiB.

## Parquet batches

The footer has the number of values of each column, which bounds numbers. It does not have the
decoded size of dictionary-encoded strings. A read with string columns therefore begins with 64 rows,
and each batch sets the size of the next.

Nor does it say which rows have a row group's list values. With PyArrow's default of a million rows per group, one step can have nearly all of them.

| Option | Result |
|---|---|
| Batches of 16 or 64 rows while the remaining values exceed the rate so far | Arrow read 32,768 rows of 614 columns in 16.5 and 4.9 s instead of 0.64. A drift of a few percent would select that, and later empty rows would hide a burst |
| A limit on Arrow's memory pool | PyArrow exposes none |
| The page index | PyArrow does not write it by default, and a page of equal values has any number of them |
| Count the repetition levels first | Chosen. It is exact, and lazy, so the planner's sample reads one page per column. The smallest columns are not scanned, nor any if the host has 64 times their decoded size free |

A read is buffered completely only up to an eighth of the free memory, between 16 and 128 MiB. Below 1 GiB of free memory, Arrow's free pages are released after each large batch.

## ORC batches

ORC has the lengths in a stream of their own, but PyArrow neither exposes it nor changes the size of its batches within a stripe.

| Option | Result |
|---|---|
| Fixed small batches | They would cost as in the first row above |
| The statistics of the row index | Rejected on paper: they are per 10,000 rows |
| Let Arrow read the lengths as an integer column | Rejected on paper: lengths are unsigned, and a signed reader decodes their deltas irreversibly |
| A decoder of our own | Two run-length encodings, nulls and nesting |
| Let Arrow read a view of the stripe whose leaves are empty structs | Chosen. It decodes only lengths and nulls, at a byte per element. The view needs a changed footer of the stripe, and thus its decompression, which PyArrow lacks for LZO |

The stripe is then read in batches small enough for its longest rows, which are concatenated elsewhere. The columns to scan are chosen as for Parquet, but by the sums of the whole file.

**Wrong guess:** that the view could keep the other stripes. Its stripe extends to the end of the file, so Arrow went on to read them.
