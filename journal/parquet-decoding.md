# Decoding Parquet

## Problem

At 60,000 `marketplace` samples/s on 16 cores a sample has 266 us of CPU time, and input was to take
under 7. The estimate for Arrow was 4 us. That was wrong: one thread of PyArrow 27 needs 8 to 13 us
for 600 list columns. `perf` shows Snappy (about 16 ns per 8-byte ID) and `DefRepLevelsToListInfo`
as the largest parts.

Figures are CPU microseconds per sample on an AMD EPYC (family 26) shared with other work. The same
code varied by up to 2 times with the load, so compare only within a table.

## Arrow's settings

| Call | `marketplace` |
|---|---|
| `read_row_group`, all columns | 8.7 to 12.2 |
| `iter_batches`, 8,192 rows | 8.6 to 9.7 |
| `read_row_group`, 64 columns at a time, to stay in the cache | 8.9 to 11.3 |

Batches of 1,024 to 4,096 rows were no faster than 8,192. `iter_batches` stays, since it also streams
large row groups. Dropping a batch of 614 columns takes about 3 ms. We guessed that the iterator's
column readers caused this, but it was the same with `read_row_groups`.

## From Arrow to a batch

One kernel walks the structs of the Arrow C data interface, so no Python runs per ID column. For one
row group: Arrow 66 ms, this kernel 4.8, export of the structs 0.9, dense features 0.7, schema
comparison 0.5, and 5 ms per file for the footer.

## A decoder of our own: built, measured, removed

Numba kernels read the Thrift footer and page headers, decompressed Snappy, expanded the levels and
wrote offsets and IDs directly. They handled plain and dictionary integers in version 1 and 2 pages,
and left everything else to Arrow. They agreed with Arrow on 60 random files and survived 1,000
corrupted ones. The first version declined every page, because this PyArrow writes version 2 pages.

| Whole feed, one host | `marketplace` | `multihot` |
|---|---|---|
| Arrow | 14.2 to 15.7 | 5.6 to 6.2 |
| Own decoder | 6.8 to 7.0 | 2.1 |
| Own decoder, with the packing and allocation changes below | 5.0 | 2.1 |

It saves 8 to 10 of 266 us (about 4%) on `marketplace`, and 4 of 123 (3%) on `multihot`, and nothing
when the link is the bottleneck. That does not pay for 640 lines that parse untrusted files through
raw addresses and duplicate a library. It is in the history as "Decode integer ID columns directly
from Parquet pages". The target of 7 us is met for `multihot` and missed for `marketplace`.

## Pieces

Samples cross the link, which is the bottleneck, so IDs are packed to the bit width of their table
and bag lengths to the width of their range in the fragment.

| Bytes per sample | `marketplace` | `multihot` |
|---|---|---|
| 4 bytes per ID and 1 per bag (computed) | 1,856 | 938 |
| Bit-packed (measured) | 724 | 571 |

Packing costs 0.9 to 1.5 us per `marketplace` sample and unpacking 0.5 to 0.7. A vectorized loop for
1-bit lengths made no difference that could be told from the noise.

## Allocation and shuffling

- Fragments from `malloc` caused 0.04 page faults per sample, and from Arrow's pool 0.002. The time
  saved was within the noise.
- Arrow's jemalloc pool was worse than its default, mimalloc: 1.3 faults per sample against 0.12.
- Permuting rows cost about 6 us per `marketplace` sample. Always copying one ID, instead of
  branching between 0 and 1, made it about 4.
