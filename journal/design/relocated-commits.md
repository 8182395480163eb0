# Commits of relocated rows

## Problem

In 0.2.0 a commit read only the shards, so every relocated row returned before a snapshot
([relocation.md](relocation.md)). On `marketplace` that cost 5 to 7 kB per sample, delayed a requested
snapshot by up to 45 steps, and needed 2 GiB of pools.

## Options

| Option | Outcome |
|---|---|
| Holders send a copy of each changed row to its shard at a snapshot | Rejected on paper: the same bytes as a return, less only the cost of not moving rows meanwhile |
| Holders commit their pools, and rows never return | Rejected on paper: the pools grow to 3/4 of the trained rows on 4 hosts (2.8 GB here) and 63/64 on 64, or evict, which is a return again |
| **Holders commit, and the vacated rows of the shards are the slots** | Chosen. The pool is 75,000 rows per host (39 MB) instead of 580,000, and nothing is evicted |

The obstacle to the last option was allocation: a slot that host A vacates is wanted for a row of
host B, and hosts must not negotiate. We therefore separated the location table from the shard.
Slot `s` of the whole cluster is managed by host `s % host_count`, which moves its rows only among
its own slots, and has an equal share on every host. The location table is a permutation, and its
load is balanced whatever the plan.

0.2.0 had rejected this on paper, because "files, dirty marks, row hashes and restore would all need
a row directory". That guess was wrong:

- **Files.** A chunk already names its table and positions. The sweep sorts the changed slots by the
  row that they hold, so commit format 1 is unchanged.
- **Dirty marks and hashes** belong to slots. Vacating a slot is a write: it is copied if the running
  snapshot needs it, leaves its segment's live size, and leaves the digest at the next snapshot.
- **Restore** treats a slot without its own row as changed, and reads the segments of all hosts.

Moves for step t+1 run during step t, but write only slots that are vacant after t. A snapshot or an
evaluation can therefore follow any step. The location table is 4 steps ahead by then, so evaluation
reads a second copy, which costs 4 bytes per row and 0.6 ms per step. An export first reloads the
shards from the final commit and checks their digest. A protocol that permutes rows back in place
would send about as many bytes, and would have been a second restore.

## Results

`marketplace` on 4 hosts of one AMD EPYC machine with other load, one run each, with the state
directory in memory. Byte counts are exact; the digests of equal step counts were equal.

| Change, each on top of the previous | Exchange, kB per sample | Condition |
|---|---|---|
| Returns before each snapshot | 59.9 | 1 Gbit/s, 400 steps, 6 commits. 0.2.0 had about 58 with 4 |
| Holders commit | 52.7 | The same; independent of commits |
| Rows with several users also move late ([relocation.md](relocation.md)) | 51.5 | The same |
| A shared row goes to its next user | 50.9, from 51.8 | 40 steps |

With all of them, one run of 216 steps and two commits at 1 Gbit/s, on 4 hosts of 4 workers with their
own cores, trained 7,354 samples/s with 64.4 kB per sample on the interfaces, a link that was 95% busy
and a peak of 15.8 GiB. 0.2.0 had 6,619 samples/s, 73 kB and 17.0 GiB on another machine.
[link-bytes.md](link-bytes.md) accounts for the bytes.

A snapshot stops training for 14 to 18 ms, of which the passes over 1.9 million slots are a part that
grows with the shards.

## The price: recovery

A rollback fetches relocated rows from the hosts that committed them. After a worker crash at 5 Gbit/s,
with a commit of 1.1 GB per host, training resumed in 3.5 s with relocation and 1.9 s without, and a
host received up to 259 MB instead of 38 (one run each, on a loaded machine).

Every host also gets the record of every segment and reads its index, which is quadratic in the host
count: computed, 3.3 GB from the coordinator on 1,000 hosts. Unless relocation is forced, the planner
declines it where that would take over 2 s: from about 600 hosts at 5 Gbit/s, or 170 at 50 MB/s. From
6 hosts on, a restored host can have rows in more than 16 segments, so the next commit merges them.

Not built: keeping unchanged rows in their slots through a rollback. It needs the location table as
of the commit, and most relocated rows change within one interval.

Since then, commits have slot maps, and rows stay in their slots: [local-rollback.md](local-rollback.md).

## Details of the implementation in 0.5.0

### Files

The value of a row is the one in the segment with the highest sequence, or its seeded value. A reader
therefore does not need the slot maps.

**A slot map** is a MessagePack map. The manifest has its offset and checksum, for the latest commit
only. slots.py defines slots and entries.

| Field | Contents |
|---|---|
| `sources` | A byte per slot of the host: 0 if it is empty, 1 if it has its own row with the seeded value, 2 if the value is in this segment, and `3 + i` if it is in `segment_names[i]` |
| `entries` | An int32 per slot with a source of 2 or more: the entry of its row |
| `segment_names` | The earlier segments that have rows of this host |
