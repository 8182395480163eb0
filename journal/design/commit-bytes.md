# The bytes of a commit, and the sweep that produces them

**Problem.** At [full size](full-size-time-table.md), commits were 41% of the links' bytes, and the last commit is bound by
them. Nearly every row that a step touches there is written: 20 steps changed 369 MB on a host, and 40 steps 679 MB.

All local figures are from a shared Intel machine with a load average of 60 or more on 32 cores. Byte counts are exact.

## Where the bytes were

Commit format 3, per row of `marketplace` with row-wise Adagrad, when about 4% of the rows change:

| Part | block16, 128 columns | block16, a shard of 32 | float32, 128 | Format 4 |
|---|---|---|---|---|
| Weights | 260 | 65 | 416 | 227, 57 and 387 |
| Optimizer state | 4 | 4 | 4 | The same |
| Header | 2 | 2 | 2 | None, or a tag for a row without differences |
| Position: a bitmap or a uint32 | 3.1 | 3.1 | 3.1 | 1 |
| **Total** | **269** | **74** | **425** | **232, 62 and 392** |

- The index has 80 bytes per chunk, under 0.1%. A chunk has only changed rows, so none is written for few of them.
- A row moves only in a step that updates it, so relocation adds no row. It adds the slot map: a byte per slot and four per stored row.
  That is computed to be 36 to 48 MB of a full-size host's 32 million slots, or 5% of a commit. A Zstandard frame takes 0.15 bytes per slot at that density, in 95 ms.
- Compaction rewrote nothing in four commits. It begins when half of a host's stored bytes are dead.

## Encodings of the weights

Bits per weight in the third commit of `marketplace` with block16, 8 million rows, and 40 steps of 512 samples per commit:

| Option | Bits | Outcome |
|---|---|---|
| As in memory | 16.25 | |
| Entropy coding of the values | 15.4 for seeded values, computed | 4%, for a serial coder |
| Differences from the seeded values, one bit count per row | 14.44, plus the count | |
| One per column block | 14.18, plus the count | |
| **One per 16 columns, two in a byte** | 13.97 + 0.25 | Chosen. `numerics.bit_groups` already packed such groups without a branch |
| Rice codes | 13.60, plus a parameter | 4% more, but the unary part has no portable vector form |
| The entropy of a normal distribution of each row's variance | 13.50 | The limit of the preceding options |
| A rotation to the principal components of all rows | 0.25 less | It is not lossless in integers without further bits |
| Differences from the previous commit | Not built | Most rows of a large table had their seeded value then. The others need their old value in memory or from disk, and a restore needs chains of segments |

**Wrong guess:** that a row with one update differs in few bits. Adagrad's first step moves every weight by about `lr`, which is a tenth of the
seeded range, so only two bits remain equal. [An earlier estimate](commit-files.md#packing) of one bit for float32 was too low: it is two.

The gain therefore needs `lr` well below `initializer_scale`, as with the defaults, and a model that began from this seed. Each row has its own
choice, and after 32 rows without a gain the next 480 skip the attempt. A table that has drifted far costs 266 and 485 bytes per row, against 269 and 486.

| ns per row of 128 block16 weights | Before | After | AVX2, before | After |
|---|---|---|---|---|
| A row's first commit, which needs the seeded values for the digest anyway | 359 | 395 | 517 | 548 |
| Later commits | 194 | 367 | 232 | 516 |
| Later commits, no gain | 195 | 209 to 291 | 223 | 263 |
| Decoding | 85 | 207 | 88 | 405 |

The columns after the change include the faster generator of seeded values. **A row's later commits and its decoding cost two to four times the CPU time,**
mostly to regenerate those values. `verify` of 16 million rows took 15.6 to 16.0 s of CPU with the new chunks, and 14.7 to 15.5 s with the old ones in the same code.
Passing the seeded hashes from the decoder to the digest would recover most of that, and was not built.

On 6 hosts with relocation and 16 million rows, commits sent **22.8 instead of 26.7 kB per sample**, with equal digests. At 400 Mbit/s, one pair of runs
committed 2,986 and 2,883 samples/s, and a pair on overloaded cores 2,690 and 2,727. The longest step of the first commit was longer in both: 0.54 against 0.36 s,
and 0.85 against 0.39. Later commits did not differ, and the cause is unknown.
At full size, the median host's 780 MB of rows became a file of 693 MB, or 89%. Without relocation, format 3 took 102%.

## The sweep at full size

The first version let four threads of an urgent commit each lock the tracker, copy one chunk's rows, and encode them. On 64 hosts with 14% steal time, the sweep
of the last commit then took 5.3 s on the median host and 12.9 s on the last, and the stripes waited for it. **The threads spent half of their time in a convoy at that lock.**
With relocation a host has a few hundred rows in each of thousands of ranges, and the lock's holder had to regain the GIL after each.

| Change | Before | After |
|---|---|---|
| One thread copies, and each kernel call has up to 2 MiB of small chunks. 2,500 chunks of 400 rows, beside a thread that holds the GIL 60% of the time; four encoding threads | 1.95 to 1.98 s | 0.23 to 0.24 s |
| The same for a periodic commit, with one thread | 1.43 to 1.51 s | 0.42 to 0.54 s |
| The search for changed rows excludes 16 versions at a time; 32 million rows, 3.5% changed | 55 ms | 29 ms |
| The same if all have changed | 58 ms | 68 ms |
| The pass that gives each of 32 million slots its source, while training waits, is a kernel | 50 ms | 25 ms |

That pass and the one over the slots' entries also use all cores, which was not timed. [full-size-speed](full-size-speed.md) has the last commit at full size.
Chunks that span more positions would be fewer too, but a host with other shards would read more bytes in a recovery.

## What remains

- **Sending rows before the last step** was not built. With a fixed interval, the previous commit already occupies most of the last interval on the slow
  hosts, so only the first interval has idle links, and using it would shift every commit by half an interval. The gain is the difference between a last commit and a periodic
  one, which costs 4 to 5.5 s of training at full size. With the last commit at its target of 7 s, that is about 2 s, less a smaller last commit of its own.
- **The automatic interval** cannot reach its 5% at full size while the changed bytes grow in proportion to the steps: 5.5 s per 40 steps is over a quarter. By its rules, the intervals
  are then 10, 40, 160 and 600 s, and a job of 160 steps ends with one commit of most of them. This is inferred, not measured.
- **One large table with uniform IDs on 4 hosts of one machine.** A last commit of 9 or 13 s was not reproduced. With 1.5 GB of rows at 5 Gbit/s, eight runs of 0.5.0 and of this
  code took 7.3 to 9.0 s, of which the steps were 5.2 to 6.8, and the disk wrote their 3.6 GB in 1.0 s every time. One cause of varying rates did show. The first automatic commit begins
  after 10 s only if 5 s of training remain, and it writes as much as the last. Of four runs of about 14 s, the one with that commit trained 200,000 samples/s, and the others 226,000 to 251,000.
