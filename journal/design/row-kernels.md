# The row kernels: page walks and registers

## Problem

On an idle machine a `marketplace` step spent 80 ns per pooled row and 170 to 200 ns per updated
row. A bare loop over random rows of a 2 GB table on the same core took 33 ns to read a row and 46
to 60 to update it. We had blamed memory bandwidth for the difference. That was wrong.

All figures are from one core of an AMD EPYC (family 26) in a virtual machine. Other tenants change
them by up to 1.5 times, so ranges are of repeated runs.

## What we tried

Nanoseconds per row of 128 values. "Cached" uses 200 rows, and "DRAM" 2 million.

| | Copy | Pool | Encode | Decode | Decode and update |
|---|---|---|---|---|---|
| Cached, groups of 16 lanes through a scratch buffer | 17 | 18 | 77 | 39 | 116 |
| Cached, **one block of 128 lanes in registers** | 10 to 15 | 6 to 10 | 46 to 62 | 19 to 30 | 67 to 95 |
| DRAM, groups of 16 lanes | 65 | 101 | 216 | 45 | 247 |
| DRAM, one block | 43 to 74 | 27 to 53 | 93 to 167 | 31 to 41 | 173 to 243 |
| DRAM, one block, first prefetches in bursts of 8 rows | 56, 62 | 39, 44 | 79, 91 | 33, 43 | 130, 158 |
| The same in bursts of 16 | 50, 56 | 29, 34 | 57, 82 | 34, 35 | 127, 145 |
| **The same in bursts of 32** | 50, 63 | 28, 37 | 49, 81 | 34, 35 | 105, 109 |
| The same in bursts of 64 | 50, 53 | 31, 36 | 51, 67 | 38, 39 | 112, 112 |

- **Registers.** The kernels take a `lanes` argument and are compiled for blocks of 16 and of 128
  lanes, from one source. A wide block loads its groups with a stride, so the packed format, which
  commit files contain, did not change.
- **Page walks.** With registers, an update from DRAM still cost its cached time plus a whole memory
  latency, although every row was prefetched. Our explanation: a prefetch that misses the TLB does
  not retire until its two-level page walk ends, and one row's 400 instructions fill the reorder
  buffer, so walks never overlapped. The machine has no hardware counters to confirm it, but the
  remedy that it suggests works: touching 32 rows' first cache lines in one short loop halves the
  time. Huge pages in the guest do not prevent these misses.

In a 4-host `multihot` step both changes together took the updates from 37 ms per host to 27 and the
encoding from 18 to 14, although the machine had become busier.

## Listing the updates

The owner lists each distinct row with its gradients. A hash table took 9.2 us per `multihot` sample:
its largest table needed 16 MB of slots, cleared in every step. A radix sort and two branch-free
scans take 4.7 (`marketplace`: 5.5 and 4.2), and leave the rows in address order.

## Passes over a micro-batch

DeepFM now rounds each gradient as it writes it. That takes the backward pass and the rounding from
7.5 to 6.2 us per `marketplace` sample when the 5.5 MB are in L3; we did not measure it alone on a
busy machine. Two more fusions were rejected on paper:

- Pooling into the group sums needs the rows in group order, because the interaction term is one
  float32 chain in that order. Another order would change every digest.
- One kernel for all layers would save about 3 of the 6 us per sample that Python takes around them.
  The bias gradients use NumPy's summation order, which it would have to reproduce.

## Prefetching the last cache line, and further ahead

A timer profile of updates of 16 values had 14% of its samples at the load of a packed gradient's third
byte. Such a vector has 48 bytes at any alignment, and only its first cache line was prefetched.

Time relative to the unchanged kernel, as the median of 16 paired rounds in each of two processes, with
eight processes running on an EPYC of family 26. 40% of the lookups go to 0.1% of the rows.

| Prefetch of sources | Update, 16 values, bags of 8 | Update, 128 values, bags of 110 | Pool, 128 values, bags of 110 | Update, 128 values, one ID |
|---|---|---|---|---|
| Unchanged, ns per lookup | 48; 58 | 69; 63 | 27; 29 | 116; 112 |
| **The last line too** | 0.93; 0.88 | 1.01; 0.99 | 1.02; 1.05 | 1.01; 0.99 |
| That, 20 sources ahead instead of 12 | 0.93; 0.95 | 1.05; 1.05 | 0.96; 1.04 | 1.00; 1.01 |
| That, 29 ahead | 0.92; 0.97 | 1.03; 1.02 | 0.97; 1.07 | 1.02; 0.96 |
| That, and rows 12 ahead instead of 6 | 0.88; 0.96 | 1.06; 1.07 | 0.99; 1.03 | 1.02; 0.97 |
| 20 ahead, in bursts of 16 instead of 32 | 0.92; 0.94 | 1.03; 1.04 | 0.99; 1.00 | 1.18; 1.21 |

Only the last line was kept. We had expected long bags to gain from the distance, and they did not.
Unpaired runs of the same variants differed by up to a factor of 3, and showed nothing.

With gradients that are already plain floats, the updates of long bags took 56 and 63 ns instead of 69
and 63. Decoding each pooled gradient once would gain less than that, and was not built.

A running job confirms that bound. On `long_bags` with 2 hosts of 4 workers on an idle EPYC of family 26,
updates took 67.1, 72.1 and 69.3 us per sample with `plan.packing`, and 64.6, 63.6 and 64.4 without, in
alternating runs. No decoding at all therefore saves 5 of 205 us, before the cost of a separate pass. The
median steps were 54.0 and 52.5 ms, because the sockets took 3.6 us more for the larger messages.

## Masked accesses wait for their unused lanes

When update tasks began to keep a copy of the row that they write, the updates of one `marketplace` worker
rose from 28 to between 42 and 48 us per sample. The copy read the row's one float of Adagrad state with a
masked load of 16 lanes. On this processor such a load also waits for the cache line of the unused lanes,
which nothing had prefetched.

Nanoseconds per updated row, as medians of 25 paired rounds on one core of a busy EPYC of family 26:

| Copy of the row | 128 values | 16 values |
|---|---|---|
| None | 93 | 71 |
| Only the progress marks | 94 | 75 |
| Weights, and the state with a masked load | 134 | 180 |
| **Weights, and the state with a scalar load** | 97 | 72 |

The same applied to the pre-images, to the copies of a snapshot, and to every row whose width is
not a multiple of 16. One word is now copied as a scalar, and prefetches include the unused lanes:

| Values per row | 4 | 8 | 20 | 24 | 50 | 100 |
|---|---|---|---|---|---|---|
| Update, ns: before; after | 187; 98 | 155; 95 | | 138; 110 | | 174; 166 |
| Pooling, ns: before; after | | 16.6; 16.9 | 25.3; 24.2 | 24.6; 23.7 | 38.8; 33.5 | 34.6; 33.9 |

Those tables had 1 to 2 GB. The narrow tables of `tapered` are small, and gain nothing visible. Updates in a
job of 2 hosts of 4 workers, in us per sample, in three alternating runs each:

| | Without the copy | With the masked load | Now |
|---|---|---|---|
| `tapered` | 20.6; 20.4; 20.1 | 30.5; 30.8; 28.5 | 21.6; 21.8; 20.7 |
| `long_bags` | 71.3; 67.3; 68.9 | 77.6; 81.3; 74.9 | 77.3; 74.7; 71.5 |

The copy itself costs 4 to 17 ns per row of 128 values. Making it after the gradient's sum, or at another
offset in its page, changed nothing.

## Two stages per row

An update of a cached row takes 55 to 98 ns at any width. Without the square root and the division it takes
11 to 24 ns less, so consecutive rows overlap less than we had assumed. A prototype for row-wise Adagrad alone
computed each row's step size some rows before it wrote that row:

| Rows ahead | Present kernel | 0 | 1 | 2 | 3 |
|---|---|---|---|---|---|
| 128 values, one gradient | 91 | 87 | 82 | 75 | 78 |
| 128 values, 1.4 gradients | 128 | 114 | 116 | 120 | 113 |
| 16 values, one gradient | 105 | 99 | 94 | 90 | 94 |
| 16 values, 1.4 gradients | 81 | 77 | 80 | 76 | 71 |

About half of that gain comes from omitting the other optimizers. The rest is 2% of a step, and needs a ring of
scratch buffers, so it was not kept.

## Two stages, second attempt

A profile of `marketplace` on one host put updates first among the local kernels. A prototype for row-wise Adagrad was then taken
apart, on the lists of real batches of 1,024 samples and a million rows, with pre-images. Times are relative to the kernel of 0.4.1
with exact sums, as medians of 15 paired rounds on a busy EPYC of family 26:

| Variant | `marketplace`, 17 to 21 us per sample | `long_bags`, 39 to 52 us |
|---|---|---|
| Prototype: step size two rows early, no float64 buffer for one gradient, one copy of the row | 0.79 | 0.81 |
| In one stage | 0.81 | 0.77 |
| With the second copy, and a cache line of the log for the state | 0.83 | 0.80 |
| Without the log | 0.71 | 0.66 |
| With all rows in the cache | 0.66 | 0.61 |
| Without reading gradients | 0.35 | 0.35 |
| Without the check of each addition | 0.77 | 0.58 |
| With rows prefetched 4 instead of 8 rows before their step size | 0.73 | 0.78 |
| A later series: one stage; two stages | 0.86; 0.76 | 0.80; 0.72 |
| **The kernel, for all optimizers and widths** | 0.80 to 0.83 | 0.77 |

On `narrow`, whose log has halved, it takes 0.63. Differences of 0.05 are within the noise. Reading the gradients costs more
than the rows do: the 88 MB of a step come from main memory, at about 30 ns each.

- **A bound instead of the check gains only on packed gradients.** A sum is exact if its addends' largest magnitude, their lowest set
  bit and their count span at most 53 bits. For float32 addends, tracking those took as long as the two subtractions: 0.86 and 0.80,
  against 0.82 and 0.82. A packed header has both exponents. With three quarters of the gradients packed, as on 4 hosts, the prototype took
  39.7 instead of 43.6 us on `long_bags`. Updates of 128 values therefore try the bound first.
- **A failed bound at first cost two more passes.** In a real job of `long_bags` the hot rows' gradients soon span more than 53 bits, and expansions took
  6.3 us per sample. The bound also tells when two terms suffice, which one unchecked pass in registers computes. With both, and packed gradients,
  the kernel takes 0.81 of its time without the bound if their scales span 6 bits (35.2 to 27.8 us), and 0.69 if they span 40 (81 to 57 us).
- **A reference count cost 0.7.** The first version passed the array of rules to inlined functions, and took 1.52. With its address it
  took 0.84. We suppose that the locked instruction waits for the non-temporal stores to the log.
- **A task's arrays have no length.** A loop over all rules read through the whole arena and filled the machine's memory.

## Local rows need no request

A row of the requesting host went through the list of requests, a message to that host, its validation and its parser: eight passes.
It is now written once to a list of entries, which the owner's index distributes by shard. With relocation, most lookups are local.

## The limit: main memory

`marketplace` as 4 jobs of one host of 8 workers, which fill an EPYC of family 25, with 2 million rows each. Core microseconds per sample at the
median of 150 steps, in alternating runs: 356, 332 and 445 with 0.4.1, and 321, 336 and 308 with the changes of the last two sections. The hypervisor
withheld the most time from the run of 445. So the gain is 7 to 10%, and the target of a quarter is missed.

The micro-batch takes 160 of those microseconds, and 32 on a core of family 26 whose neighbors leave it the memory. By count a sample moves about
610 kB through main memory, which is 60 GB/s for the machine:

| Pass | kB per sample |
|---|---|
| Pooling reads the rows | 100 |
| The vectors are written, read by the backward pass, and written back as gradients | 3 times 86 |
| The updates read the gradients | 86 |
| They read, write and save 110 rows | 165 |

[Factored gradients](factored-gradients.md) have since removed the four passes over most vectors.

CPU microseconds per sample of all processes on four cores of a busy EPYC of family 26, with a million rows, in alternating runs:

| Job | 0.4.1 | Now |
|---|---|---|
| `marketplace`, one host of 4 workers, batch 1,024 | 79.6; 82.7; 85.0 | 66.7; 73.7; 81.6 |
| `marketplace`, one worker, batch 256 | 81.6; 95.7; 86.8 | 88.0; 81.9; 80.0 |
| `long_bags`, 2 hosts of 2 workers, batch 1,024 | 155.9; 121.4; 127.3 | 147.8; 118.1; 131.3 |

`long_bags` has gained nothing over 0.4.1, whose sums were not exact. In single profiles its updates took 42 us then, 58 with exact sums, and 49 now.
Its hot rows still take two passes, one for the bound and one for two terms. With one worker, the Python around the index kernels takes about 10 us.

## Four passes per row

A C loop that only moves the rows of 512 bytes, on 16 cores of an EPYC of family 26, in nanoseconds per row and core:

| Loop | ns | GB/s of all cores |
|---|---|---|
| Read | 54 to 65 | 140 |
| Read and write | 110 | 150 |
| Read, write, and save to the undo log | 152 | 160 |
| That with the row's lines in another order, `prefetchnta`, `prefetchw`, a non-temporal row or `clflushopt` | 156 to 180 | |

A loaded host therefore pays about 50 ns for each pass over a row, and no instruction changes that. Our update took 190 to 210 ns there.
A full EPYC of family 25 has 110 GB/s for 32 cores, or 0.29 core microseconds per kB. The bytes of a `uniform` sample on 4 hosts without relocation, by count:

| Pass | kB | Microseconds on family 25 |
|---|---|---|
| Replies and pooling read 275 rows | 141 | 41 |
| Updates read them, write them and save them | 3 times 141 | 123 |
| Their optimizer state and commit version, a cache line each | 55 | 16 |
| Index lists, an estimate | 100 | 29 |
| 85 kB of messages: written, copied twice by the kernel and read; replies once more | 300 to 450 | 87 to 130 |
| **All** | **1,020 to 1,170** | **296 to 339** |

That machine's roofline is thus 24,000 to 27,000 samples per second and host. The shared memory of all processes had huge pages.

| Ways to remove a pass, none built | Objection |
|---|---|
| Update a row while it is cached from its pooling | A round of 256 samples reads 36 MB on each host |
| Write the new row to a free slot, and keep the old one as its pre-image | Saves a quarter of the rows' bytes. Every table would need an indirection, in commits and exports too |
| Log the gradient, and invert the update | A weight that crosses a power of two loses a bit, which some column of nearly every row does |

## One shard at a time

The update kernel now takes the rows of one shard in a loop of their own. It scales a single gradient in float32 if the scale is
a float32 value, which gives the same bits. Times relative to the previous kernel, as medians of 12 paired rounds on a busy EPYC of family 26, compiled for AVX-512 and for AVX2:

| Variant, 128 values | Stored gradient | Factored gradient | Rows in random order |
|---|---|---|---|
| The previous kernel in stages of 16 rows | 1.13; 1.01 | 0.96; 1.01 | |
| One shard at a time, in one stage | 0.88; 0.87 | 0.87; 0.85 | 0.85; 0.77 |
| **That, with one prefetch per gradient instead of bursts** | 0.77; 0.81 | 0.77; 0.76 | 0.88; 0.72 |
| A prototype for this one case, without any burst | 0.69; 0.70 | 0.78; 0.80 | 1.12; 1.06 |

These runs checked the range once per shard. That was wrong: a task that is resumed after a kill would forget an earlier row. Each row is checked again.
Bursts of page walks pay only where consecutive rows are far apart, so the kernel tests their distance. The second stage gained nothing any more, and is gone.

| Other changes | Before | After |
|---|---|---|
| Installing a moved row: bursts for the targets, the state as a scalar, non-temporal stores. ns; with AVX2 | 187; 251 | 68; 92 |
| The same with ordinary stores | | 74; 92 |
| Without unpredictable branches, us per `uniform` sample: listing the queries | 2.6 | 1.2 |
| Writing the orders | 2.5 | 1.4 |
| Reading them | 4.3 | 3.1 |

We also tried to overlap the memory-bound updates with the model, by giving those of the first rounds its priority. Within one run of `uniform` on 4 hosts of 4 workers,
the median step took 55.0 ms without that, 59.2 with two of four rounds, and 60.3 with three. On 2 hosts of 8 workers it took 73.7, 73.7 and 72.8.

## Prefetches that were missing

When the encoder began to pack a [factored gradient](factored-gradients.md) without a second analysis, its new branch prefetched the source like a row.
That source is a record of 16 bytes, so the value and the factors that it names were not prefetched at all. No test can see such a loss.

The variants alternated by step within one run on 4 hosts of one worker, on a busy EPYC of family 26. Median microseconds per task:

| Change, each after those above it | Task | Before | After |
|---|---|---|---|
| **Prefetch the value and the factors** | Gradient messages of `marketplace` | 110 | 71 |
| **Sum by the exponent bound of the updates, without checking each addition** | The same, in another run | 90 | 82 |
| | Those of `requests`; its run sums | 77; 202 | 76; 207 |
| **Prefetch the reference of a received gradient 48 sources ahead** | Updates of `marketplace` | 150 | 143 |
| | Updates of `long_bags` | 102 | 102 |
| Instead, prefetch gradients 12 and 32 sources ahead, not 8 and 24 | Updates of `marketplace`; `long_bags` | 150; 102 | 158; 101 |

Whole jobs with these changes and the [decoder's lower priority](parquet-decoding.md#a-decoder-that-preempts-a-worker), on 2 hosts of 2 workers with
2 million rows and a batch of 2,048. Mean steps in ms, in alternating runs with equal digests, while other jobs compiled on the other cores:

| | Before | After |
|---|---|---|
| `marketplace` | 55.0; 59.9; 53.6 | 55.2; 52.5; 47.3 |
| `long_bags` | 53.2; 58.5; 59.1 | 60.6; 60.6; 54.3 |

`long_bags` has gained nothing. It pools at 26 ns per row of 512 bytes, which is one core's bandwidth, and sends few factored gradients.

One worker with a batch of 256 takes 89 us per `marketplace` sample there, of which 59 are in the workers' kernels. The interpreter takes 23: 13 in the
tasks, each of which starts with cold caches and lasts at least 0.07 ms, and 10 in the agent. No function of it has more than a few percent.

## Local work and other shapes

`marketplace` on one host of 16 workers, with 8 million rows, on a busy EPYC of family 26. Core microseconds per sample at the median step, in alternating
runs: 140.3, 129.6 and 129.9 with 0.4.1, and 96.4, 96.6 and 88.1 now. That is 26% less, and 22% without the idle time. The updates take 30 to 34 in both.

Single runs of 400 steps on four cores of that machine, with 2 million rows, a batch of 1,024 and 2 hosts of 2 workers at 5 Gbit/s. They last 4 to 17 s, so
their only commit weighs heavily. `one_worker` has its own shape. TorchRec split the longest bags of the first two cases.

| Times TorchRec | `long_bags` | `multihot` | `tapered` | `mixed` | `one_worker` | `narrow` | `low_skew` | `requests` |
|---|---|---|---|---|---|---|---|---|
| Committed | 1.5 | 1.8 | 1.9 | 2.0 | 2.1 | 2.9 | 3.3 | 3.4 |
| Median step | 2.1 | 2.3 | 2.1 | 2.5 | 2.7 | 3.7 | 4.5 | 4.4 |

Of the 140 microseconds of `long_bags`, the updates take 45, the replies and micro-batches 34, and the index 22.
