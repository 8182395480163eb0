# Commit files

**Problem.** Commits share the link with training and end the run, so their bytes count twice: in
the step time and in the final commit. The load on the machine was high for all but the first table.

## Direct I/O

Four writers of 1,000 MiB each, in blocks of 1 MiB with a final fsync, on an idle virtual disk:

| | Per writer |
|---|---|
| Through the page cache | 291 to 356 MB/s |
| `O_DIRECT` | 717 to 726 MB/s |
| `O_DIRECT`, reading | 1.2 to 1.3 GB/s |

[commit-pipeline.md](commit-pipeline.md) has the gain of larger blocks and huge pages.
The page cache pays for the first touch of every page, and would hold gigabytes that are read once.
Commit files use `O_DIRECT` for whole blocks and the cache for the tail, so they need no padding.

## Packing

Weights use the exchange's lossless codec. A row of 128 weights with row-wise Adagrad takes about
420 bytes instead of 516: 329 MB for 401 MB of rows in the benchmark. Positions are a bitmap when
that is smaller, which saves 4 bytes per row in dense commits.

Not built: storing the difference from the seeded value. At a learning rate of 0.001 I estimate 25
bits instead of 26, which is 4% of the commit and 0.4% of the run, and nothing at higher rates.

## The final commit

Four hosts with 380 MiB each, 5 Gbit/s, one shared disk:

| | Seconds, two runs |
|---|---|
| Stripes read back from the local file | 3.6, 3.8 |
| Stripes passed in memory while no row is updated | 2.6, 2.6 |

The link would allow 0.8 s. Without any link limit the commit took 2.1 s, and `dd` wrote 1.55 GB/s in
total at that time, which gives 2.1 s for the 3.3 GB of all pieces: the shared disk is the limit.
Passing bytes in memory slows the sweep to the speed of the link, so the first update after a
snapshot switches back to reading the file.

Not built: a code without a full local copy, which would write 2 times the data instead of 2.5. Only
the final commit could use it, since the others need the local file to end the snapshot early.

## Names instead of renames and disk identities

A file has a unique name and a trailer with its checksum, and nothing references it before it is
durable, so only heads need a rename. Pieces are found by name in the hosts' inventories. A state
directory can therefore move to another host or address. The sequence number in each name makes
deletion safe at any delay, and shows that a commit existed even when every head is lost.

## Row order

Chunks are indexed by position in the row permutation. If a table's multiplier differed between two
plans, every new shard would have to read the whole table, so the planner uses the same multiplier
whether or not it splits a table.

## Details of the implementation in 0.5.0

### Commands

- The commit is the latest one in the given locations. State directories only cache the files of a job
  with `commit.url`, so that URL is read with them. If it has a later commit of the job, the command says so
  and reads that one. If it has another run or no commit, the command says so and reads that of the directories. To check a backup of such a job, pass the copy of the URL.
  A commit of 0.4.0 or earlier names its URL only in its coordinator's directory. Without that, pass the URL too.
- `verify` also checks the head files, and that the `metadata.sqlite` of `train` names no later commit than the
  directory has.
- The job may keep running, because the commands pin the commit that they read. Without write access they
  keep the files of a directory open instead. That does not hold them on S3 or NFS, where the exit status
  is 75 if the job deletes them meanwhile.

### Redundancy

`commit.url` is a directory that all hosts mount, other than a state directory's `commits` or `snapshots`, or `s3://bucket/prefix`. For S3, the endpoint,
region and keys come from the `AWS_*` environment variables. Give the bucket a lifecycle rule that
aborts incomplete multipart uploads, which a killed host leaves behind. Jobs with different IDs can
share a URL, and `train` chooses a unique one.

A head is stored and reported at the URL only when all of its files are there. With a new URL, the first commit
writes the whole model, and the hosts' disks are needed until then. To move a job from one URL to another, copy the
files, or keep every member's disk. For that, a commit rewrites the rows that no member has a copy of, as after the loss of
a host, if the disk has space for twice their size. A disk that is too small or has failed needs the old URL. A host on which the URL is another location than on the others, as without its
mount, is left out and named in `status` until that is corrected. If the directory has no commit and is on another mount
than at the last commit, the job waits as in an outage. An emptied directory on the same mount is filled again.

### Files

| Name | Contents |
|---|---|
| `JOB-c000000-gGENERATION-copy-...` | The manifest and segments that were copied from another job. If the copy was interrupted, any job at the URL deletes them after 30 minutes, while no pin exists |
| `move-JOB` | Empty. The job is storing its first commit at this `commit.url`, so its missing head refuses no other job |
| `probe-DISK` | 16 KiB of zeros, which an agent writes and deletes to check its access after a storage failure |

records.py. A manifest above 1 MiB is stored as a Zstandard frame. The head has the step, the model digest,
the manifest's pieces, `commit.url`, the run ID as `history_id` (empty if the job began before 0.4.1) and, since 0.5.0, its
`ancestry`: for the last 32 coordinators' series of commits, a random nonce and the last sequence. The run ID stands for all
earlier series. A commit's ID is a hash of its manifest's name. The manifest has the job, the training progress, the plans, and each
segment's pieces, index offset and index checksum. It also has the hosts' failure domains and redundancy groups. Its `version` is 3. Version 2, which 0.4.0 and 0.4.1
wrote, has only XOR stripes. Version 1 has no slot maps either.
