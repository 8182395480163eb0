# Restore

**Problem.** After a fault, a surviving host should be back at the commit within 1 s for 2 GiB, when
nearly all of its rows have changed. `benchmarks/micro/commits.py --hosts 1` on 4 cores; the machine's load
average was 20 to 90, so wall times are upper bounds and CPU times include contention.

| Version | Rollback of all rows | CPU |
|---|---|---|
| NumPy calls on chunks of 1 MiB; reset every changed row, then load | 2.7 s | 2.5 to 3.2 s |
| Reset only the rows that no file has | 1.8 to 2.5 s | 2.5 to 3.9 s |
| One kernel call each to decode and to place a chunk, chunks of 2 MiB | 1.4 to 2.0 s | 2.4 to 2.7 s |

With no changed row a rollback takes 0.2 s. The 1 s target was not reached in these runs.

Wrong guess: that the seeded reset was the main cost. `perf` showed 55% of the time in the kernel,
nearly all in task switches and wake-ups: each NumPy call on 2,000 rows releases the GIL, and eight
threads handed it over about 30 times per chunk. Fusing the calls cut the CPU time of loading from
1.8-2.8 s to 1.4 s. What remains is reading 1.75 GB, at least 0.35 s at the 5 GB/s
of the idle disk, and 0.75 s of CPU to hash the loaded rows.

## Which rows to reload

A row is kept if its version is a file of both the host's last commit and the head. Files newer than
the host's commit are applied to all rows, older ones only to the rows that were not kept. The same
rule covers an unconfirmed commit that did or did not reach the head, and a host that missed several
commits, without any of them being a special case.

Files are applied oldest first. Newest first would decode each row once, but reads the same chunks,
and needs a mark per column block when a row was stored in column shards.

## Silent hosts

The fault campaign cut the link between two hosts. One became a spare that the coordinator could
still reach, and the other waited the full read timeout for its pieces: a pause of 31 s. A read now
gets 2 s, after which the host is used only for data that nothing else can provide, with the long
timeout. A short timeout alone would have made a slow host with the only copy look like data loss.

## Details of the implementation in 0.5.0

### Restore

Each host reads the chunks that overlap its shards, from its own disk if it has a piece and otherwise from
other members. It reads a leaving host or a spare only if the members' pieces do not suffice. It decodes only the newest
version of each row, unless the row was stored in narrower column shards. A read that takes four times as long as the recent
ones, and at least 1 s, is hedged with other pieces. A chunk with a wrong checksum, or on a host that sends nothing for 2 s,
is reconstructed from other pieces, or else read through a third host. A host that keeps a shard reloads only the rows that changed since the commit. The
digest of the restored rows must equal the head's. A chunk is read once by each column shard that
overlaps it.

With relocation, a host writes the rows that it holds, and a *slot map*
that names the row in each slot and the segment with its value. A restore reads only the chunks that
have a needed row, and decodes only those rows.

| Plan | Where relocated rows are restored |
|---|---|
| The commit's | In the same slots. A host reloads the slots that changed since the commit, from its own disk. A replacement reads its predecessor's files from their stripes |
| Another | On the member whose disk has them, as far as its slots suffice. It copies unchanged rows to their new slots in memory. A joining host gets the rows of its own shards. The rows of a lost host fill the remaining free slots evenly |
| Without relocation; also for an export, a commit of format version 1, and after corruption or a stall | In their shards, which reads the segments of all hosts |
