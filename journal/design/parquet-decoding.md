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

## A decoder of our own: built, removed, restored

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

It was restored for the task graph, where cores are no longer idle and a sample has less CPU time.
Reading a whole file with Arrow is no faster than reading row groups (14.1 against 13.2 us), so no
setting could close the gap. One thread, best of 5; a later run under more load was up to 1.5 times
slower:

| us per sample | `marketplace` | `multihot` | `long_bags` |
|---|---|---|---|
| Reading and conversion: Arrow; page decoder | 14.6; 3.1 | 4.2; 1.9 | 19.4; 7.5 |
| Packing (unchanged code) | 1.7; 1.2 | 0.26; 0.21 | 1.0; 0.8 |
| Unpacking: before; with a table of prefix sums for 1-bit lengths | 0.96; 0.45 | 0.23; 0.20 | 0.8; 0.6 |

The decoder reports no errors. It declines a row group, and Arrow reads that again. The first test
only required valid IDs from a damaged file. Comparing with Arrow showed that the decoder returned
wrong samples for damage that Arrow refuses:

- a repetition level that continues an empty list;
- plain values or runs that do not end with their page, and runs that are longer than it;
- a repeated dictionary index with bits beyond its width.

It also took a negative page checksum for an absent one. After these fixes, 12,000 files with one
random byte replaced gave Arrow's samples, Arrow's error, or the samples of the intact file.

Strings, Zstandard, page checksums and large row groups stay with Arrow. Only files that PyArrow
wrote were tested. Decoding a large row group in windows would need a saved position inside a page
of every column, and was not built.

## Threads

A host's threads take its segments in turn, each with its own reader and 32 MiB of lookahead. With
one shared limit, a thread that works on a distant segment would take all of it. Skipped rows are
counted when a step is read, so the row that exceeds `max_invalid_rows` does not depend on timing.
One host of 16 workers trained `multihot` at 166,000 to 185,000 samples/s without waiting for input.

Threads gain nothing on a segment that exceeds their lookahead. There Arrow decodes the columns in
parallel: 69,000 to 128,000 samples/s (medians of 4) for 25% more CPU time. With no core free it
was slower: 88,000 to 68,000.

## A decoder that preempts a worker

On 4 hosts of 4 workers, 12% to 17% of the cores' time was outside any task, and decoding explained less than half of that.
A row group of `marketplace` takes one core for about a step, and the hosts take turns.

**Wrong guess:** each step waits for the one host that is decoding, so all hosts should decode during the same steps. The branch
`experiment-synchronized-decoding` does that. Mean steps in ms, in alternating blocks of 64 steps of one run, on a busy EPYC of family 26:

| | `long_bags` | `multihot` | `marketplace` | With dynamic tables |
|---|---|---|---|---|
| In turns | 46.0; 43.8; 44.1 | 23.5; 23.6; 23.7; 21.3 | 39.8; 39.1 | 45.9; 45.5 |
| In the same steps | 44.0; 43.7; 44.5 | 21.8; 24.0; 23.7; 24.8 | 34.5; 38.2 | 46.0; 48.6 |

The traces showed something else: single tasks and socket calls of 0.1 ms that lasted 25 to 40 ms, while all other hosts waited. A worker has the
nice value 10, so beside a thread of the agent it gets one slice of 3 ms in ten, and no other core takes it over while they are all busy.

| Option | Outcome |
|---|---|
| **The workers' nice value for a thread that has read a batch of 131,072 IDs** | Chosen. Such a thread is mostly in kernels and in Arrow |
| That for every thread | Rejected in [step-pipeline.md](step-pipeline.md): with small batches it is often preempted while it holds the GIL, which heartbeats need |
| Only during the kernels | An unprivileged thread cannot lower its nice value again |
| Sleep between pages | Not built: it covers only the page decoder |
| A decoding process | Not built: about 1.5 s of CPU at launch, and its own libraries in memory |

Steps in ms on 2 hosts of 2 workers with a batch of 1,024, in five alternating blocks of 32 steps each. The digests of separate runs were equal.

| Agent's priority; workers' | Mean | Median | 98th percentile |
|---|---|---|---|
| `marketplace` with dynamic tables | 34.5; 34.0 | 32.4; 33.0 | 62.8; 50.4 |
| `long_bags` | 40.7; 38.8 | 36.9; 37.2 | 77.9; 61.2 |

So the slow steps are a fifth shorter, and the gain of the mean is within the noise. The threads of a commit preempt workers in the same way.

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

## Naming the column in Arrow's errors

After a read fails, each column is read by itself. If Arrow refuses the schema, it opens nothing, so
each column's schema elements are copied into a footer of their own. The first attempt parsed the
footer with the function that unpickles `FileMetaData`, which crashed the process on a corrupt one.

## Details of the implementation in 0.5.0

### Speed and memory

A host decodes input in one thread per four workers, with at most 8 threads. Each thread pauses when
it is 32 MiB of samples ahead. The fastest input is Parquet with all of these properties:

`python -m benchmarks.micro.input_paths /tmp --samples 262144 --threads N` measures one host. These
figures are from an AMD EPYC (family 26) that ran other work too.

| Input | CPU per sample, µs | Thousand samples/s: 1 thread, 4 threads | Added MiB: 1 thread, 4 threads |
|---|---|---|---|
| `marketplace` | 5.9 | 186, 362 | 171, 586 |
| `marketplace`, shuffled | 9.7 | 107, 185 | 293, 777 |
| `marketplace`, Zstandard | 15 | 68, 227 | 261, 824 |
| `marketplace`, one row group | 12 | 88, 68 (128 with free cores) | 534, 891 |
| `multihot` | 2.9 | 370, 917 | 85, 217 |
| `long_bags` | 12 | 93, 305 | 225, 832 |
| Criteo's shape, hashed, Parquet | 4.1 | 250, 381 | 165, 234 |
| The same as TSV | 5.7 | 173, 600 | 65, 193 |
| The same as one gzip file | 7.6 | 134, 166 | 104, 104 |

These listings read only the footers of Parquet files, like those of `plan` and `reference`.
