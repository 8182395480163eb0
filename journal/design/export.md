# The export format and its writer

All timings are from 16 cores of an AMD EPYC virtual machine while other jobs ran on them (load
average 30 to 57), so they vary by a factor of two or more.

## Problem

Hosts must write a model of up to terabytes in parallel, at disk speed and in bounded memory. Shards
are ranges of a row permutation and ranges of columns. A reader may need any other division.

## Row order

| Option | Outcome |
|---|---|
| Rows in ID order | Needs an all-to-all of the whole model before writing. Not built |
| Shards as they are, plus a tensor of row IDs | 1.6% more bytes at width 128, and a lookup needs a hash table or a search over all rows. Not built |
| Shards as they are, plus the permutation's multiplier | Chosen. A lookup is one modular product and a binary search over pieces: 17 ns per ID |
| Only touched rows, with seeded values implied | Smallest for the reference, but plain safetensors could not read a row. The reference generates seeded rows block by block instead |

The cost of the choice appears in a warm start of a grown table; see warm-start.md.

## Writing

`safetensors.numpy.save` needs all tensors in memory, so `parts.py` writes the header itself and
streams blocks of 4 MiB from shard memory. Writing 6.2 GB adds 32 MiB of anonymous memory.

Seconds for 6.2 GB including fsync, in three alternating rounds:

| Variant | Seconds |
|---|---|
| One sequential write and fsync of as many bytes | 14.7, 4.0, 9.9 |
| 1 thread, with read-back | 9.5, 10.5, 7.1 |
| 4 threads, with read-back (chosen) | 4.8, 4.7, 3.5 |
| 8 threads, with read-back | 5.1, 3.3, 2.8 |
| 4 threads, no read-back | 3.3, 3.9, 2.3 |

Eight threads are not clearly better, and several hosts often share one disk. The read-back costs
about 1.2 s. It comes from the page cache on a local disk, so it detects a source that changed
between hashing and writing, not a bad disk; on S3 it checks the stored object. It was kept because
the coordinator cannot read terabytes before it publishes.

Arrow's S3 stream uploads from an unbounded queue, so the writer flushes every 32 MiB.

## Checksums

One checksum per file would make a warm start read whole files. One per row costs 0.8% and a kernel.
One per block of rows lets a host verify what it reads, and adds about 10 MB to the index at 2 TB
(computed).

Wrong guess: that validating the index structurally (pieces cover each table once, and fit their
files) would be enough. A test that changes one random digit of `model.json` found a
`row_multiplier` that loaded and returned other rows. The index now has its own checksum.

A second wrong guess: storing the whole job. The job schema refuses unknown keys, so a new key in
`[plan]` made an export unreadable by a process with the previous schema. `[plan]` and `[commit]`
are no longer stored. A new key in another section still has this effect.

## Replacing an export

The first design was: verify the parts, rename the index, delete every other part. A paused
coordinator of an older generation breaks it. It verifies its parts, its successor publishes and
deletes them, and it then renames an index that references nothing.

| Option | Why not |
|---|---|
| `flock` | A paused holder blocks its successor, and S3 has none |
| Delete unreferenced parts only after a day | A failed attempt keeps up to a model's size on disk |
| Delete pending indexes before parts | The old coordinator can write its pending index just after that |
| Also write a tombstone first | Chosen. `publication.py` has the argument |

`tests/export/test_crashes.py` runs three publishers under a seeded scheduler that switches at every
file operation, and a crash or ENOSPC at every fault point with a model of what fsync made durable.
Four planted bugs were each caught: no tombstone, no deletion of pending indexes, no fsync of files,
and no fsync of the directory. The price is that the old coordinator can delete the live attempt,
which then fails and must be repeated. On S3 the rename is a copy and a deletion, and a copy that
is already in flight is not fenced.

## Every path, before release 0.3.0

`python -m benchmarks.micro.export_paths DIR --rows 12000000 --samples 655360` times each path on the
`marketplace` workload (600 tables, 300 lookups per sample). These are single runs on 16 cores of an
AMD EPYC virtual machine that other jobs kept busy (load average about 50), with the files in the
page cache. Commands include their start-up. Memory is the peak of anonymous memory, without the
shards that are being written.

| Path | 0.6 GB, 65,536 samples | 6.2 GB, 655,360 samples |
|---|---|---|
| Plain sequential write and fsync, for comparison | 2.9 s | 10.3 s |
| Writing the export from one host | 1.1 s, 27 MiB | 10.7 s, 32 MiB |
| `verify` | 3.0 s, 131 MiB | 6.8 s, 138 MiB |
| `load_model` | 0.1 s, 53 MiB | 1.2 s, 74 MiB |
| Reading all rows for a warm start | 3.8 s, 91 MiB | 10.9 s, 177 MiB |
| `validate` | 7.5 s, 667 MiB | 7.1 s, 627 MiB |
| `evaluate`, 16 workers | 9.1 s, 4.0 GiB | 16.8 s, 4.9 GiB |
| `predict`, 16 workers | 10.7 s, 4.0 GiB | 21.7 s, 4.9 GiB |

In three further runs the 6.2 GB export took 3.5 to 4.8 s, and the plain write 4.0 to 14.7 s.
One core predicts a `marketplace` sample in 75 to 110 us.

## Details of the implementation in 0.5.0

### `model.json`

| Key | Meaning |
|---|---|
| `progress` | The step and sample counts, Adam's steps before a warm start, and those of its dynamic tables (`clock_offset`). `gradient_exponents` and `exponent_limits` are unused |
| `provenance` | The `run_key`, `work_key` (the same without the model code) and `run_name`, a hash of the evaluation files, what ended training (`end_reason`), the `output` that the run recorded, and the digests, IDs, keys and names of up to 400 `ancestors`: its warm start, that one's warm start, and so on. Absent before 0.4.0, and null after an import |
| `publication` | The state of the output: the stored `exports`, `keep_count`, the `marker_names` of withdrawn models and runs, the `revoked_marker_names` of restored ones, the digests and keys of the last 400 published `results`, and random `change_ids`. Absent before 0.4.1, and null in a copy of an index. Without it, the `index.*` files and the markers give the state |
