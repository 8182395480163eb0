# The listing: which files, in which order, and who opens them

All figures are single runs on three cores of a busy machine, with the files in memory (tmpfs).
Nothing was timed on S3 or on separate machines.

## A long listing

In 0.2.0 the coordinator opened every file. After 120 s every other host began the same work, after
1,800 s the job gave up, and nothing was saved before the first commit.

| Option | Result |
|---|---|
| Longer timeouts | Rejected on paper: still one host, and a crash loses everything |
| Static shares by host index | Rejected on paper: host indices exist only after the listing |
| A queue of file groups on the coordinator | Chosen |

A group has up to 256 files. Its key is a hash of the job's settings and of the names, sizes and change
times of its files, so a result is valid wherever and whenever the key matches. That one rule gives
sharing, the saved results and the failover: every host stores every result, and a host with other
files has other keys. An idle host takes a group again after a host timeout without progress,
which doubles with each assignment, so a hung host is handled like a dead one.

300,000 Parquet files of 8 rows, `train --hosts 3`, 20 steps:

| | Listing | Launch to exit | Files opened per host |
|---|---|---|---|
| 0.2.0 | | No commit when interrupted after 150 s | |
| Shared | 46 to 48 s | 66 s | 99,040 to 101,376 |
| Restart with saved results | 9 to 10 s | 21 s | 0 |

Not solved: every host still searches the directories itself. A touched or inserted file invalidates its
group, and an insertion also the later ones.

One mistake: a fault point in the per-file code hung a test whose handler blocks at every point. The
point is now per group, in the cluster package.

## A saturated server

At full size, 0.5.0 [fetched the input up to 3.3 times](../bugs/listing-repeats-slow-reads.md).

| Option | Result |
|---|---|
| Never repeat a group that advances | Rejected on paper: one host with a bad link would set the duration |
| Repeat a group that is slower than the finished ones | Rejected on paper: the first host has the server to itself, so all later groups look slow |
| **The same, once most groups have finished** | Chosen, with a factor of 3 |
| Groups that depend on the host count | Rejected: a restart with other hosts would find no saved result |
| **Groups of 256 MiB, of which a host runs up to its share and 8 files at once** | Chosen. A group had at least 8 files, so 100 files of 1 GB occupied only 13 of 64 hosts |

## A short listing

On 496 machines, five files took 11.3 s at the launch and 1.9 s at a restart. Each host had its own copy, so the saturated
coordinator only told each to open it. A host now lists at most 16 files of 256 MiB by itself.

| Limit | Result |
|---|---|
| Bytes alone | Rejected on paper: 1,000 hosts would read 256 GiB from one server |
| Bytes times hosts | Rejected: it excludes the measured case, 70 MB on each of 496 disks |
| **Bytes times hosts, but once for a file on a block device** | Chosen. A container's overlay counts as shared, which costs only the wait |

The gain was not measured on separate machines: later runs read 183 files from S3.

## The listing in commits

Every manifest repeated the listing: 20.6 MB for the 300,000 files above, per commit.

| Option | Result |
|---|---|
| Only its hash | Rejected: a resume could not name the changed file, and `train` could not count the steps of a stored job |
| Compression alone | Rejected on paper: each entry has two checksums and a time, which do not compress |
| One file for the whole job, named by its hash | Not built: it would need the repair, the cached copy and the move to a new `commit.url` of a segment |
| **One compressed file per generation, reused while its bytes are equal and it has its redundancy** | Chosen. It has the holders of that generation's manifests, so it needs no repair of its own |

Up to 1,000 files stay in the manifest, which saves a file and its fsyncs.

## Memory

`FileMetaData.schema` caches an object that refers back to the metadata. The cycle kept each footer
until a full collection, which rarely ran because footers are not Python allocations: 10 GiB was
reported for 3,000 files. `pq.ParquetSchema(metadata)` has no cycle. `reference` on 1,000 files of 128
row groups now peaks at 468 MiB in all.

## A rewritten Parquet file

Relabelled rows leave the size and footer of an uncompressed file unchanged.

| Option | Result |
|---|---|
| Modification time or ETag as identity | Rejected: it refuses a faithful copy |
| Hash sampled pages | Rejected: it misses a single changed value |
| Hash whole files | Rejected: a job may use 1% of the columns |
| Hash the used column chunks; the change time only decides when to hash again | Chosen |

On 249 MB of `marketplace`, listing takes 0.14 to 0.16 s instead of 0.09 to 0.12 s. On remote storage
the cost is one more read of the used columns, divided among the hosts. Local files use the ctime,
because `cp -p` and container images preserve or fix the mtime. The reader compares the change time
before each segment, which is one more request on S3. `reference`, `plan` and `predict` store no listing
and hash nothing. A commit of 0.2.0 has no content checksum, so its first resume cannot detect a rewrite.

## File order

`day_10` sorted before `day_2`, so `eval_fraction` held out the wrong days. Only runs of digits now
compare differently, so zero-padded names keep their order and digest.

The order of an old job could have been a job setting, but users would have had to set it to resume.
The first design took it from the stored listing, which exports lack: `evaluate` would then have held
out rows that the model had trained on. It is a field of `TrainingProgress`, which commits and exports
both store. A commit written by 0.2.0 with `day_0` to `day_11` resumes to that release's digest.

## Table formats and other files

Reading Delta, Iceberg and Hudi correctly needs checkpoints, deletion vectors, column mapping and, for
Iceberg, a catalog. A partial reader would be another silent misread, so they are refused, also when
the pattern points into a subdirectory of the table. Files that are named exactly are read.

Skipping every file that is not Parquet would drop truncated files and JSON samples. Skipping by name
alone, the first version, would drop `clicks.md` or `part-0.ready`. A file is skipped if it has a known
name, at most 1 MiB, and no Parquet signature. Small text samples under such a name were skipped too,
until [the content decided](../bugs/files-classified-by-name.md#marker-like-data-file-skipped).

## Details of the implementation in 0.5.0

### Files

The files of an entry are sorted by name, with numbers by value: `day_2` precedes `day_10`. A file
that is listed twice is an error, also through a symbolic link such as `latest -> day_3`. So is a
broken link that a pattern matches, or that a wildcard would search as a directory, unless it is named
like a log or a note (`job.log`, `notes.txt`). File names must be UTF-8. Hard links count as copies. Every host must be able to read every
file, under any mount path.

Wildcards and directories skip names that begin with `.` or `_`, such as `_SUCCESS`. Directories and
patterns that end in `*` also skip marker, schema, checksum and documentation files, such as
`schema.pbtxt`, `manifest.json` and `README.md`, unless they are Parquet, exceed 1 MiB or have
rows of the job's columns. With `column_names`, half of the lines must be such rows, and if they name no label,
a single line counts as a marker. A file of 0 bytes has no rows. `validate` and the summary count files without
rows.

### The listing

The first commit stores the listing: the name, size, row counts and checksums of each file. The
checksums cover all of a text or ORC file, and the footer and the used columns of a Parquet file. Resuming
with an added, missing or changed file is refused. The directory that holds the files may have another
name. A file that changes during a run ends the job with status 2 at its next read, before a changed
row is trained on.

To build the listing, `train` and `agent` read this data once before the first step. The hosts share
the work, and `status` shows the progress. No timeout applies while it advances. Each host saves the
results in `listing/` in its state directory, so a restart opens only unfinished or rewritten groups
of up to 256 files. A host with its own copy of the input, or another mount path, reads all of it. So does
every host if there are at most 16 files of 256 MiB in all, where a file that is not on a local disk counts once per host.
