# Dynamic tables

Users and items are open sets of strings and 64-bit integers. They had to be hashed into a table that cannot grow.

## The directory

A key hashes to a bucket of 128 consecutive rows, so it never moves, and one manager decides alone. A prototype lost these shares of
4 million keys to full buckets:

| Ways | Load 0.7 | 0.8 | 0.9 |
|---|---|---|---|
| 16 | 2.2% | 4.8% | 8.6% |
| 64 | 0.04% | 0.46% | 2.3% |
| 128 | 0.0006% | 0.08% | 1.1% |
| 256 | 0 | 0.002% | 0.23% |

| Question | Options | Choice |
|---|---|---|
| A new key's initial value | Seeded by the key at admission: that writes before the step's reads, and races with early replies, moves and replicas. Seeded by the row at eviction | The latter. Each bucket keeps 4 rows free, which costs 3% of the capacity. With 2, it deferred 3% of the misses instead of 0.04% |
| Storage | A file format of its own, one hidden table per dynamic table, or one for all | One for all: 600 more tables would double the shards. So one admission threshold widens every bucket |
| Tags | Derived at each start, or stored | Stored, at 1 byte per row. A restore is then a copy, and evaluation reads the stored buckets in place |
| Event counts | In the manifest, or in each bucket | In the buckets. They are undone, committed, resharded and hashed without further code |
| The directory of a snapshot's step | Resolve at the step: two more round trips on the critical path. Replay into the stored copy: doubles the random writes. Undo in a copy | Undo. It needs no pause: each word that a concurrent copy can get wrong has a record, and the logs are read after the copy, the newest first |
| The log's memory | The worst case is 30 times the usual size per key | Tasks take chunks of a sparse reservation |
| Managers after a loss | Divide the table again: each host would reload all its buckets, 5% of its bytes, beside the 6.7% that it takes over on 16 hosts | Survivors keep their shards and share the lost ones |
| Hot rows | Ask the managers: a plan precedes them. Predict | Predict, and only if `hot_rows` is set. Without any hot rows, the predicted step of four workloads on 4 and 16 hosts was 0% to 1.5% longer |

## Speed of the resolution

`marketplace` has 301 IDs per sample, and 151 distinct keys per sample in each host's 1,024. Its 10 million rows have 34 MB of buckets
on each of 4 hosts, which a step reads about once: 10 ns per key from memory. A large table needs 3.3 cache lines per key.

| Microseconds per sample on one busy core, with cold caches | Requester | Manager, first epoch | Manager, all hits |
|---|---|---|---|
| Kernels that pass arrays; an exact hash table; `argsort` of the misses | 4.2 | 16.7 | 10.0 to 11.7 |
| Addresses instead of arrays, two candidate ways without a branch, a counting sort | | 4.2 | 3.4 to 4.2 |
| A direct-mapped cache, which repeats 0.6% of the keys | 1.6 to 2.5 | | |

The first version looked bound by memory, but Numba counted references to each array of a tuple atomically, several times per written word.
The manager's three changes were measured only together. Prefetching the entries of the next 32 keys while checking the current ones, instead
of block by block, then took all hits from 4.0, 4.2 and 4.4 to 2.7, 3.2 and 3.4, and the first epoch from 5.0, 5.9 and 6.9 to 4.4, 5.3
and 6.7. One table of 34 million rows gained nothing beyond the noise. The jobs below ran before that change.

The target was a job that is at most 8% slower. On an idle machine whose memory takes about 20 ns per cache line under load, the three
pairs of runs on 4 hosts lost 5.9%, 9.4% and 3.3%, and their medians 8.7%. On 16 hosts the pairs gave -3.7%, 10.4% and 5.0%, and the
medians 6.3%. So the target is within the noise on 4 hosts, and not shown to be met. With the last commit, the medians lost 8.0% and 7.7%.

| Core microseconds per sample, of about 520 | 4 hosts | 16 hosts |
|---|---|---|
| Managers. 64% and 67% of the steps are in the first epoch | 14.9 | 8.8 |
| Queries, and replacing keys | 6.6 | 7.9 |
| The other four Python tasks | 2.6 | 1.3 and two below 0.5 |
| Sockets, for 3.5 and 3.9 kB more | 2.7 | 4.9 |

Static tables have since become faster, and the keys have not. On a busy EPYC of family 26, with 8 million rows and no link limit, three pairs of runs
of 70 steps on 4 hosts of 4 workers took 211, 216 and 220 core microseconds per sample against 194, 186 and 191. **That is 13% longer, and misses the target.**
The managers took 7, the other key tasks 6, and the idle time, which includes the agents' decoding, 9 more.

Three changes were then made or tried:

| Change | Result |
|---|---|
| Resolve keys one step earlier (kept) | The location queries follow the keys, and were often too late to guide the previous step's [moves](relocation.md). On overloaded cores, 25% of the managers' steps had them, against 75% with static tables. Now 55% do, and a sample sends 46.9 kB instead of 47.2 (static: 44.4) |
| [Decode at the workers' priority](parquet-decoding.md#a-decoder-that-preempts-a-worker) (kept) | It shortens the slow steps of both kinds. **Wrong guess:** 64-bit IDs take no longer to decode (5.5 and 6.1 us against 6.9 and 7.8). They fill the lookahead sooner, so a short static run has finished decoding before most of its steps |
| Resolve on the decoding host, and send rows in the samples (on paper) | It would save about 1.6 kB and a third of the managers' work, but add a pass of unpacking and packing, and put a step's queries on one host |

On 4 hosts of 4 workers of that busy machine, with 2 million rows and no link limit, the mean steps of three pairs of 240 steps were then 39.9, 39.4 and 40.0 ms
with static tables, and 40.3, 45.3 and 46.6 with dynamic ones: still 13% by the medians. A profile of 4 hosts of one worker has 11.5 more microseconds per sample in
the workers, beside 100: 5.7 in kernels, 3.5 in the interpreter of seven more kinds of tasks, and 1.9 in the operating system.

The standard case, with 16 million rows and 5 Gbit/s, then ran for 300 steps on an idle EPYC of family 25. The medians meet the target of 8%, but two of the three
committed pairs do not. 16 hosts were not measured again.

| Samples/s, alternating runs | Static | Dynamic | Medians |
|---|---|---|---|
| Committed | 35,433; 32,879; 30,152 | 30,448; 28,010; 31,394 | -7.4% |
| Before the final commit | 43,770; 37,578; 38,936 | 39,656; 36,745; 37,428 | -3.9% |

A manager touches about 2.5 lines per key there, so most of its time is memory. Not tried: timestamps apart from the keys, with which an
eviction reads 8 lines instead of 24 but a hit one more; deduplicated keys in the sample messages, which would save 0.6 kB; and leaving
a freed row of a relocated table where it is, instead of moving it to its manager for the reset.

After a worker's crash, the next step took 4.0, 5.7 and 4.9 s with static tables and 8.5, 5.0 and 3.2 s with dynamic ones, on busy cores.
After a host's death, the busiest survivor received 349 to 381 and 384 to 402 MB.

## Quality

Hashing costs 0.004 to 0.009 of AUC at 0.5 to 1 live IDs per row, and more with each week of churn, because a new ID inherits a
trained row. `benchmarks.micro.id_churn` gives these differences from a table without collisions, as the mean and the range of three seeds:

| Table | 7 nights | 28 nights |
|---|---|---|
| Hashed, 0.5 live IDs per row | -0.0045 (-0.0049 to -0.0042) | -0.0057 (-0.0065 to -0.0043) |
| Dynamic, 0.5 | -0.0001 (-0.0003 to 0) | -0.0001 (-0.0004 to +0.0002) |
| Hashed, 1 | -0.0079 (-0.0086 to -0.0070) | -0.0087 (-0.0106 to -0.0075) |
| Dynamic, 1 | -0.0013 (-0.0016 to -0.0011) | -0.0021 (-0.0030 to -0.0006) |
| Hashed, 4 | -0.0186 (-0.0205 to -0.0169) | -0.0218 (-0.0237 to -0.0203) |
| Dynamic, 4 | -0.0213 (-0.0224 to -0.0207) | -0.0239 (-0.0273 to -0.0196) |
| Dynamic, 4, threshold 2 | -0.0174 (-0.0183 to -0.0166) | -0.0190 (-0.0223 to -0.0138) |

The target was 0.001 at 0.5. A second generator of the same distribution, scored through `predict`, gave -0.0002 to +0.0001 after
7 nights and +0.0001 to +0.0004 after 28. The expectation that a dynamic table always beats hashing was wrong: at 4 IDs per row, a key is evicted after
27 unused steps, before it has learned anything. The Criteo sample has 0.7329, 0.7356 and 0.7317 hashed, 0.7345, 0.7356 and 0.7315 dynamic,
and 0.7360, 0.7371 and 0.7334 with a threshold of 2, which its example uses.

At 0.5 IDs per row, 39% of the IDs share one, and they cost about 0.005. `validate --full` therefore warns from 10% on.

## When a table is too small

| Sign | Verdict |
|---|---|
| Occupancy | Every LRU table fills up with dead keys. The one at 0.5 above is 97% full after 28 nights |
| Any eviction | That table evicts 4,700 keys a night, after 3,900 unused steps |
| More admissions than the input has distinct IDs | The estimate has an error of 3% to 9%, and covers only part of a large input |
| Deferrals, and evictions at a mean age below `ttl_steps` or the job's steps (chosen) | In jobs of 196 steps, it flags the tables at 4 IDs per row (ages 27 and 43), and not those at 1 (331) or 0.5 |

## Warm starts

The specification drops expired keys at every warm start. An uninterrupted job keeps such a key until its bucket's sweep, and
for good if it occurs before then, so the two would differ. A table whose capacity and TTL are unchanged therefore keeps them.

Buckets are permuted across hosts like any rows, so finding the row of every key means reading the whole key table on every host. That is
needed only if rows move, or if a free row's seeded value changes. Otherwise a host copies its own buckets, and loads rows as for a static table.

A rebuild holds the stored buckets, the new ones and the new row of each stored row, on every host. The planner did not count them.
Windows of buckets would bound that, but the export permutes buckets and rows, so each window would read the whole table again.
Temporary files would need a disk that a job with `commit.url` does not have. The first plan therefore reserves the memory.
The prediction of hot rows runs before any plan, so it rebuilds only the buckets of the hot keys.

## Exports and serving

An export stores the key table as the hosts have it, so the digest and `verify` cover it, and `load_model` maps it. A serving export
instead has a key and a tag beside each row: 9 bytes instead of 13.5, without timestamps. With those, an update would contain nearly every
bucket. The existing comparison of rows then finds admissions and evictions too.

One table of 12.8 million rows of 32 values at 80% load, on 4 cores of a busy AMD EPYC, from the page cache. CPU seconds of single runs:

| Operation | Hashed | Dynamic |
|---|---|---|
| `read_rows` of a million IDs | 0.15 to 0.18 | 0.26 to 0.27 |
| `list_keys` | | 0.31 |
| Reading a warm start | 0.9 to 1.2 | 1.4 to 1.5 |
| Into twice and half the capacity | | 4.0 and 2.9 |
| `export-serving --dtype int8`, and an update | 5.1 and 4.2 | 4.2 and 5.5 |
| `ServingModel.predict` of a million rows | 0.86 | 1.07 |

With all 600 tables of `marketplace` dynamic and full, a served request of 500 rows took 87 ms instead of 75, and on an overloaded machine
369 instead of 282 ms of CPU time. A step of the reference took 338 instead of 217 ms of CPU time, since it resolves every lookup, table by table.

## Details of the implementation in 0.5.0

### Key resolution

resharding treat them like other rows. The owner of a bucket *manages* its keys. `training/lookahead/key_resolution.py` has the nodes.

1. Up to 7 steps ahead, each host sends the managers the distinct keys of its samples.
2. A manager resolves the steps in order, in a *live* copy of its buckets, and replies with one byte per key. All later nodes see row indices.
3. It tells the holder of each row that it has freed. That host resets the row as an update of the same step, with a pre-image, a
   dirty mark and replicas. No step both uses and frees a row, and admission writes no weights.

Each write to the live copy is first logged. For a snapshot, an evaluation or a recovery, the agent copies the changed buckets to
`__keys__` and undoes the later steps there, while the managers continue (`storage/key_store.py`).

### Warm start

For a table with another capacity, `ttl_steps`, `weight_dtype`, initializer or `seed`, each host reads all keys, and reads all rows of its columns. While it
loads, it needs 21.5 bytes per stored row and 13.5 per new row of such tables, each 8 more with an admission threshold. `plan` and the job reserve that on every host.

### Cost

`marketplace` with all 600 tables dynamic, 64-bit IDs and 1.25 times the rows, on an AMD EPYC with 5 Gbit/s links. Medians and ranges of three alternating runs:

| | Static | Dynamic | Difference |
|---|---|---|---|
| Samples/s before the last commit, 4 hosts of 4 workers | 33,400 (31,500 to 33,700) | 30,500 (30,300 to 31,700) | -9% |
| The same on 16 hosts of 1 worker, batch 16,384 | 31,600 (26,900 to 33,100) | 29,600 (27,900 to 30,000) | -6% |
| Seconds from a host's death to the next step | 7.0 (6.3 to 7.5) | 7.4 (7.1 to 8.8) | +6% |

python -m benchmarks.multihost.recovery_time DIR JOB quiet destroy --worker-count 1   # 8 million rows, 4 busy cores
python -m benchmarks.micro.key_resolution

Keys take 18 to 24 core microseconds per sample in those runs. TorchRec 1.8's managed collision modules alone take 71 on the smaller job if they admit
IDs every 16 steps, and 295 in every step (`benchmarks/torchrec_baseline/managed_collisions.py`, single runs on a busy core).
A table of 67 million rows takes about 50 ns per known key, and 72 with 5% new ones. At 0.8 keys per row, 0.07% of them lose their rows.
