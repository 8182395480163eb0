# Predicting from an export

Timings are for `marketplace` (300 lookups per sample) on a loaded 16-core virtual machine. Figures
per sample are thread CPU time.

## Where the time goes

With 6.2 GB of tables, in microseconds per sample:

| Part | Time |
|---|---|
| Decoding an Arrow table | 4 |
| Slicing micro-batches | 6 |
| Row addresses | 5 |
| Pooling from the mapped files | 50 to 69 |
| The same pooling from anonymous huge pages | 21 |
| The same with every lookup on one cached row | 11 |
| All of `predict` | 75 to 110 |

Pooling uses the reference's kernel, so `evaluate` gives the metrics of the training summary exactly
in the tests. A first version had its own pooling kernel over column segments; it was removed before
it was timed, because assembling split rows in a scratch buffer needs no second implementation.

## Options

- **Copying tables to huge pages** would save about 40 us per sample, but the export would have to
  fit in memory. Not done.
- **`MADV_HUGEPAGE` on the mapping, and verifying through it,** mapped 94% of the weights with huge
  pages after a cold start. Predictions took 69 to 85 us instead of 69 to 138, but loading took 3.3
  to 6.5 s instead of 1.8 to 2.2. That pays only after about 100,000 samples per process. Not adopted.
- **Larger micro-batches** (0.6 GB of tables): 65 us at 64 samples, 50 at 256, 38 at 1,024. Not
  adopted: PyTorch's bits depend on the batch shape, and a model that normalizes over the batch
  would predict differently from its evaluation during training.
- **Verifying on load** takes 1.2 s for 6.2 GB in the page cache and 2 s after eviction from it. It is
  the default, because a mapped read cannot detect corruption.
- **`mmap.mmap`** keeps a descriptor per file, and 2 TB is 8,000 files. Arrow's mapping does not.

## Several cores

Users' modules need not be thread-safe, so the commands use processes, forked from a server that
imports PyTorch once while the parent verifies the export. Decoding in the parent would cost it at
least 4 us per sample plus the transfer, and would limit the command to a few workers (estimated, not
built). Workers therefore read their own row groups and return only logits.

## One row with 600 tables

It took 18 ms. The guess was the decoder's analysis of the schema, but with a cached decoder it still
took 17 ms on a loaded machine. `pyarrow.table(table)` exports and imports every column, and was called
twice. Removing one call and a slice gave 6.2 ms, and removing the other 2.0 ms (0.5 ms with 60
tables). A dictionary of Python lists still takes 39 ms, which is its conversion to Arrow.

## The profile of release 0.5.0

`marketplace` with 3.1 GB of tables and 655,360 samples, on 4 cores of an EPYC of family 26 at a load of 60 to 130 on 32 cores.
Other jobs shared the memory bandwidth, so one kernel's time varied by a factor of two between rounds.

| Part | µs per sample before | After | Limit |
|---|---|---|---|
| Pooling 300 rows of 512 bytes, alone on one core | 27 to 43 | 17 to 32 | 15, at 10 GB/s per core |
| Reading and decoding, in the command | 19 | 9 | That of training's reader |
| The dense model, in the command | 14 | 14 | Unchanged kernels |

| Change | Gain by itself |
|---|---|
| Pooling prefetched a whole bag, and then added 16 columns at a time. It now prefetches one row per lookup, and adds 128 columns at once | In a prototype, four alternating rounds: 42, 27, 40 and 43 µs to 21, 18, 25 and 30. With a variable width it took about 21 against 16, so 128 is a constant |
| Training's page decoder reads Parquet. Its row groups are cut into Arrow's batches of 8,192 rows, since a score may depend on its micro-batch | 12.7 to 6.1 s of the workers' time |
| Kept columns and `evaluation.group_column` are read alone. The group reader had decoded all 614 columns again, in the parent's one thread | Not timed. Arrow takes 14 µs per sample for all columns |
| The fork server also imports the dense model's modules | 0.2 s per worker |

With the first two and the last, three alternating runs of `evaluate` took 16.5, 20.1 and 19.5 s before, and 14.1, 17.0 and 15.8 s after.
`predict` took 16.7, 19.6 and 19.4 s, then 15.2, 15.0 and 15.4. The outputs are byte for byte the same.

- Wrong guess: that the faults of the mapping matter. They take 0.04 s per process, and `MADV_POPULATE_READ` or `MADV_HUGEPAGE` gained nothing.
- A second prefetch of each row's first line, 24 to 48 rows ahead, was within the noise.
- A command on one row takes 3 to 4 s, of which importing PyTorch, Numba and Arrow takes 2.3. The checksums of 3.1 GB run beside it.
- A warm start of the 3.1 GB takes 1.0 to 1.8 s, over half of it in reading and hashing. It was not changed.
- The attention ranker takes 160 µs per sample. Scoring runs its graph, not the compiled program of training. It was not changed.

## The types of kept columns

pandas stores a nullable ID as a float, so one field can be an integer in one file and a float in the next.

| Rule | Outcome |
|---|---|
| The type of the first file | Turned `"007"` into 7 |
| Arrow's common type | IDs became floats, and those above 2^53 were refused |
| The first candidate type that holds all values (0.4.1) | Read the input twice. Candidates were per column, so a struct with a mixed ID and a mixed price had none |
| `--keep-type` for each such field, and an error for an inexact cast (chosen) | One pass. The output's schema no longer changes with a day's values |

## Details of the implementation in 0.5.0

### Using an export

`evaluate` and `predict` run one worker process per core (`--workers`), and accept
`--code-directory`. For input in another text format than that of training, use for example
`--set data.header=false`. `--set 'data.sample_weight=""'` evaluates without weights, and
`--set data.label=click` selects some of the labels. They stream the input, and hold only the results of a few row groups per
worker. A compressed text file counts as one row group: its results take 12 bytes per row for one
label, plus the kept columns.

### Prediction files

- In CSV, text that a spreadsheet would evaluate gets a leading apostrophe: `=1+1` becomes `'=1+1`.
  This applies to text that starts with `=`, `+`, `-`, `@`, a tab or a line break, except numbers.
  Parquet keeps every value unchanged.
- A failed command leaves an existing file unchanged. If only the final rename fails, the error
  names the complete temporary file.
- On S3 the file is one multipart upload, which is aborted on failure. It can reach 5 TiB.
