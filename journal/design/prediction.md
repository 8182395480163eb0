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
