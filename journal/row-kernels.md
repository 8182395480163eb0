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
