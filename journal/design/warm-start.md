# Warm start

## Adam's step count

Loading Adam's moments and restarting its step count applies the bias correction of step 1 to
moments that need none. With the default betas, updates are then 0.32 times their proper size at the
first step and 0.15 times at the tenth, and recover over about a thousand steps (computed).

| Option | Outcome |
|---|---|
| Rescale the moments when loading | No constant factor works, because the correction decays at two rates |
| Continue the job's step count | Would also skip the warm-up, and move `max_steps` and the data position |
| A separate offset per table, stored in each commit | Chosen. A resumed job does not need the export |

A test trains three nights of two steps, each from the previous export, and matches six uninterrupted
steps to 1e-6. It is not bitwise, because the gradient grids restart.

The opposite case is a new dense tensor: zero moments without bias correction make its updates up to
6.5 times too large (computed). Dense tensors share one table and one offset, so a new parameter
resets the dense Adam state, and the report says so. New rows of a grown table need nothing: they
are like any row that was never touched.

## Reading only what a host needs

With an unchanged row count the permutation is unchanged, and a host reads the blocks of its own
positions: under 1.05 times its shard in the test. A grown table has another permutation, so every
block holds rows of every host.

| Option for grown tables | Outcome |
|---|---|
| Gather rows from a mapping | With 512-byte rows in 4 KiB pages it saves nothing below 8 hosts, is random I/O above, cannot verify block checksums, and does not work on S3 |
| Each host reads a share and forwards rows | One read of the table in total, but a new all-to-all phase with its own failure handling. Not built |
| Each host reads all blocks of its columns and filters | Chosen. The reads grow with the number of row shards of that table |

This is a known limit: a grown table of 191 GB on 64 row shards causes 12 TB of reads (computed).

## Rows that were never touched

An export contains every row. Loading all of them would put every row in the first commit and in the
reference's memory. The loader regenerates each row's seeded value, and drops rows that equal it and
have no optimizer state.

## Adding a table

A new table changed the shape of the first layer, which was then initialized. For built-in models, each
input now has a key (feature and column, or pair of features), and keeps its weights. New inputs get
zeros, so step 0 has the old predictions. A table that is initialized to zero would then never get a
gradient, so its inputs copy the weights of other inputs instead.

AUC on the second night of `examples/movielens/three_nights.py`, at step 0 and after 79 steps:

| Model | Night 1 | Initialized | Mapped |
|---|---|---|---|
| `mlp` | 0.7153 | 0.5771, 0.7424 | 0.7153, 0.7435 |
| `dlrm` | 0.7154 | 0.4548, 0.7419 | 0.7154, 0.7455 |
| `dcn_v2` | 0.7163 | 0.4450, 0.7435 | 0.7163, 0.7453 |

`deepfm` keeps its shapes. Loading with the mapping takes 24 ms for 1 million parameters, and 184 ms
for 10 million.

## Loading in place

The loader of 0.3.0 copied each block, regenerated its seeded values, rounded it with a scalar kernel,
and left the scatter into the shard to one thread. The shard already holds the seeded values.

| Option | Outcome |
|---|---|
| One pass that rounds, compares and stores, and marks the changed rows afterwards | A probe measured 2.3 against 1.1 CPU s/GB. Rejected: after an abort between the store and the mark, no restore resets those rows. The next attempt finds them equal to "their seeded values", and never commits them. It also covered only whole rows in the export's order |
| Compare, mark, then store, in each block's thread (chosen) | The block is still cached for the second pass. Row indices make it one path for column shards and grown tables too. A row with optimizer state needs no comparison |

`marketplace` with 3.13 GB from the page cache, on 4 cores of an AMD EPYC virtual machine, without the
marking of rows. Eleven alternating runs each gave the same bytes:

| Loader | Wall seconds: median (range) | CPU seconds |
|---|---|---|
| 0.3.0 | 2.02 (1.78 to 3.74) | 4.18 (3.75 to 5.48) |
| In place | 1.34 (1.02 to 2.35) | 2.54 (2.05 to 3.53) |

The machine was noisy: the first five pairs alone had medians of 2.02 and 1.96 s. An uncached export
was not measured; its disk or link should be the limit.

## Letting the first commit refer to the export

The commit of step 0 writes every trained row again, which takes 1.3 to 2.4 s per GB beside the first steps.
Its manifest could name the export instead. That was not built, because no default makes it safe:

| Option | Why not |
|---|---|
| Refer to the export until compaction has rewritten its rows | A commit must survive the loss of any two hosts, and an export has no redundancy. Publishing also deletes old exports, and a user may move one. Rows that are never updated would depend on it for the whole job |
| Hard-link its files into the state directories | Works only on one file system, and adds no redundancy |
| Refer to it, and copy its rows in the background | The same bytes as now. Training already runs beside this commit, and a fault before its end loads the export again |

## Details of the implementation in 0.5.0

### Warm start

With evaluation data, the quality gate withholds a model that is
worse than its warm start.

`shardembed validate job.toml` prints what would be loaded, and training prints the first 200 lines:

```
Warm start from s3://models/ranking: 1 table initialized, 1 table grown, 1 table loaded, 1 dense tensor resized, 3 dense tensors loaded
  table 'city' initialized: not in the export
  table 'item' grown: from 200 to 333 rows
  ...
```

### Retries

- A resumed run is checked again if its key has changed, as by a higher `max_steps`.
- Files are recognized by their contents under any name.
- An export remembers its last 400 ancestors and 4 million files. Above 16,000 files, a job copies them from its warm start
  when it publishes. If that export is gone by then, it warns and keeps only the latest.
- If the job reads other columns than an ancestor, a Parquet file with a known size and footer is read again to compare it.
  After 4 GiB, such files count as repeated. Different files rarely share a footer unless they are uncompressed.

### What each host reads

A host reads the blocks (about 4 MiB) that contain its rows and columns, and verifies their
checksums. If a table's `num_embeddings` is unchanged, that is about the size of the host's shards.

Growing a table changes the order in which rows are assigned to hosts. Every host with a shard of a
grown table then reads all rows of its columns, and keeps its share. The same holds for an export
from `reference` or `import-torchrec`, which store rows in the order of their IDs.

From the page cache, 4 cores of an AMD EPYC virtual machine load 3.1 GB in 1.3 s (the median of 11 runs,
from 1.0 to 2.4 s). `python -m benchmarks.micro.export_paths DIR --rows 6000000` times this as `warm_start`.
