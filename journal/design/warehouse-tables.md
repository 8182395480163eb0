# Iceberg and Delta input

## Problem

Click logs live in Iceberg and Delta tables, which 0.4.1 refused. Listing their files by name lost the date order,
failed after an added column, and ignored deletes.

## Who reads the rows

| Option | Result |
|---|---|
| The libraries' scans | Not built. deltalake's has no defined row order, and neither can start at a row number, which a resume and the division among hosts need |
| The libraries plan the scan, and the Parquet decoder reads the files | Chosen. A table file is a `ParquetSource` with other column names and an optional row mask |

The listing stores no mask, since 50 billion rows would need 6 GB. It stores the selected rows per extent, and the
mask's hash in the file's checksum. A reader computes the mask again, unless the listed row count shows that every row is selected.

Both libraries parse filters, with different results for nulls, and deltalake offers no way to evaluate one on a batch.
They therefore only skip files. `filters.py` selects rows, from sqlglot's syntax tree.

At first the libraries got the filter's text. Of 335 random filters, pyiceberg's parser refused 62 (`NOT BETWEEN`, `1e-5`,
a time with a space, a decimal of another scale), and `x >= 0.7` lost the files of a float32 column. Both now get a
condition that is derived from the typed tree. It omits floats, whose bounds exclude NaN, and for deltalake struct fields.
That still [dropped matching files](../bugs/pruning-drops-matching-files.md), so Delta's partitions are now tested here.

pyiceberg reads through the product's storage layer, by a `FileIO`. deltalake has no such hook, and gets the
endpoint, region and keys that boto3 has resolved. The [text of its errors](../bugs/table-clients-differ-from-file-client.md)
shows an outage.

## Agreeing on a snapshot

Every host lists the input itself, and hosts start minutes apart.

| Option | Problem |
|---|---|
| One permanent key per job ID | A launch before the night's rows have arrived pins the empty snapshot, and so every retry fails |
| A key with a lease | The death of its agent before the first commit lets a late host choose another snapshot |
| A file in each state directory | A new host, or a resume from `commit.url` alone, has none |
| The commit head, and before it one proposal per agent, withdrawn at its exit | A killed agent withdraws nothing |
| Those proposals, each valid while its agent answers or has its lease | Chosen. Heads are in etcd, on the disks and at `commit.url` |

A new host that reaches an emptied etcd before any member may choose a later snapshot. It is then refused like any
host with other files, and its restart succeeds.

An Iceberg rename creates no snapshot, so the schema ID is pinned too.

## Repeated rows

File hashes do not survive a compaction. Partitions alone refuse every night of an unpartitioned table, and filters
alone refuse `dt >= X` on a table with a retention. The lineage has both, and the check reads the filter columns of
the files that match both filters in the recorded partitions. It also refuses rows that arrived after the earlier
night in its partition and filter, since nothing distinguishes them from compacted ones.

## Rate

The same 8 files of `marketplace`, five alternating runs on a busy machine, in microseconds of CPU per sample: plain 6.5
(6.2 to 7.6), Delta 6.4 (5.9 to 8.2), Iceberg 6.9 (5.9 to 8.2). The spread exceeds the differences.

An idle EPYC of family 25 did not narrow the spread, so it is probably the host's: single runs of 0.8 s took 8.7 to 13.7
microseconds per sample on every path. With 11 alternating runs, the medians are 10.0, 10.1 and 10.0, and the fastest runs
8.8, 9.1 and 8.7. Both are within 5%.

## ORC

Arrow reads ORC into the same record batches as Parquet, so ORC shares the general decoder, and a stripe is a row group.
The first reader decoded one narrow column to count each stripe's rows, and then whole stripes. We had guessed that the footer
needs a second decompressor, but Arrow returns it decompressed. It now gives the row counts and the
[size of a batch](../bugs/orc-stripe-decoded-whole.md). A transactional Hive table is refused, since its deletes
are separate files.

## Wrong guesses

- pyiceberg's `MappedField` has a length, so a mapping without children is false. Every imported column was null.
- Ordering partition specs by their field names put `time_day` before the older `time_month`.
- Arrow's schema equality ignores field IDs, so it cannot be the key of a cache of renamings.
