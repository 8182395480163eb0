# Sample order and who decodes

## Problem

The samples of a step must not depend on the cluster, each byte should be decoded once at up to
1,000 hosts, and memory must be bounded for any row group size. With a batch of 4,096 and row groups
of 8,192, one row group feeds every host for two steps, so hosts cannot each read their own files.

## Options

Only the chosen design was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Each host reads the rows that it trains on | Arrow cannot start inside a row group, so every row group is decoded by every host that shares it |
| A global permutation of rows | Random access to Parquet rows decodes a page per value |
| Permute segments, and rows within a segment | A batch then comes from one row group: one user or one minute of a sorted log |
| One shuffle buffer over several segments | One host must hold and decode all of them, and resuming must refill it |

Chosen: permute the segments, interleave windows of eight in proportion to their sizes, and permute
rows within each segment. What matters to SGD is which samples share a step, not their positions in
it, so a step takes one contiguous run from each segment of the window. A host then receives from a
few hosts per step whatever the cluster size, and any step's runs follow from one binary search. A
micro-batch mostly comes from one segment, which a model with batch normalization can notice.
That proved to be a wrong model, not a detail: see [sample-mixing.md](sample-mixing.md).

The shares come from `split_proportionally`, which is monotone. Largest-remainder rounding is not
(the Alabama paradox), and would give a sample to two steps.

Permutations are an argsort of raw PCG64 output, because NumPy does not promise that
`Generator.permutation` stays the same across versions. A test pins the order.

## Listing

Row counts are run-length encoded: 770 bytes for 16 files. Text has no index, so the listing scans
it once with a kernel that follows Arrow's quoting rules (0.38 s for 1.3 million Criteo-shaped
rows; 2.1 s with gzip). The same pass gives each block a checksum and a line number, and finds the
`,,,` rows of spreadsheets. Arrow's row count is compared with the kernel's for every block.

The thread is driven by segments, not by steps. It encodes a decoded batch at once for all the steps
that need it, so that only the packed form waits in memory: 724 bytes per `marketplace` sample,
against 4.9 kB as a `SampleBatch`.

## Known limits

- One thread decodes a segment. A million-row row group or a single gzip file limits the whole
  cluster to one core's rate, about 65,000 `marketplace` samples/s (computed from 15 us each).
- Resuming inside such a segment decodes and discards the rows before the position.
- An invalid value is reported at the first step that needs its decoded batch of up to 8,192 rows,
  which can be a few steps before the step that contains it.
- A host parses a file's whole footer to read one of its segments, unless it is among the last
  eight. That is 1.3 ms per row group of `marketplace` against 66 ms to decode one, so it matters
  from about 50 row groups per file, with shuffling or many hosts. Fewer, larger segments would
  avoid it, but run into the first limit.

## Details of the implementation in 0.5.0

### Sample order

Hosts decode extents in turn, up to 32 MiB ahead, and send the samples bit-packed to the hosts that
train on them: 724 bytes per sample for `marketplace`, 571 for `multihot`. Resuming decodes only
from the beginning of the current extents. No timeout applies while it skips rows. After a start or a recovery,
hosts read 4 steps ahead and one more with each step, so that the first steps do not share the storage with later ones.

One thread decodes an extent. Row groups of 8,192 to 65,536 rows, and many compressed files rather
than one, therefore spread the work best. Memory does not grow with the number of rows, but a large
row group holds a page and a dictionary per column, and shuffling keeps up to eight extents open.
