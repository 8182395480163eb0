# Input statistics

## Problem

With default settings, release 0.4.1 published five of six corrupt nights: half of the clicks lost, a
null user or item column, uppercased item IDs, and 98% of the rows missing. The first had a calibration
of 0.51 on a clean day. The holdout comes from the same log, so the corrupt model is the better one on
it, and a job without evaluation data had no check at all.

## Finding renamed IDs

| Option | Verdict |
|---|---|
| Count lookups of rows that were never updated | In a hashed table whose rows have all been trained, a renamed ID selects a trained row |
| Compare histograms or count sketches of rows | The few hottest IDs dominate the distance, and they change on ordinary days. Every host would send all counters at every commit |
| Look for a sample of the warm start's IDs | It needs a read and a broadcast before step 0, and finds nothing if a few rows keep the old IDs |
| A MinHash sketch of the keys before hashing | Chosen. Merging is a minimum, so order and repetition do not matter, and a host sends only the registers that it has lowered |

Only the last was built. The training loader's decoder therefore leaves keys unhashed, and hashes each
step's part after sketching it.

An overlap alone says nothing: it is 0 for request IDs on every night. The expected value comes from the
warm start's job.

- The overlap between the two halves of its input exists from the first run on. It is near 0 for
  sessions in time order, but also for the users of a log that is sorted by user.
- Its overlap with its own warm start covers that sort key. It is too high after a long first run, so it
  is scaled by the inputs' sizes. After repeated files it never raises the expectation.
- The share of tonight's IDs that the previous night had falls after a short weekend. The overlap
  coefficient, which divides by the smaller set, does not.
- A cross of item and weekday has no ID of the previous night. A second sketch of all ancestors' IDs
  lets it pass.

Session IDs in a shuffled file look exactly like renamed users on the first warm-started night. No
statistic separates them, so the job declares such a column in `export.unchecked_columns`.

A rate of zeros would have been free for dense features, but a flag such as `is_weekend` falls to 0 on
Mondays. Batches carry the positions of real nulls instead.

A night with 2% of the rows cannot be told from a normal night after a first run of 50 days, so the
sample ratio applies only after a warm-started job.

The baseline was first the previous input alone. A short job then hid the next night's missing rows, and a
backfill withheld the next ordinary night. The maximum of recent inputs would end only the first. Ignoring a
job that ran with the check off would never accept a lasting change. The upper median of 7 ends both, and a
lasting drop to under a tenth needs the check off for 4 runs.

## Sampling error

Binomial simulations, with 1 to 100 expected events and size ratios from 0.02 to 50:

| Rule for a label | False alarms in 100,000 | Finds half of 100, 300, 1,000 clicks lost |
|---|---|---|
| 3.5 standard errors beyond the limit | 0 | 2%, 36%, 99% |
| 1.5 beyond the limit, and 4.5 from the old rate (chosen) | 1 | 53%, 99%, 100% |

Features keep the first rule, because a job has up to hundreds and a corrupt one falls to 0. It had no
false alarm, also with 40% churn. It finds renamed IDs in this share of trials:

| Registers | Usual overlap 5% | 10% | 20% | 40% | 60% |
|---|---|---|---|---|---|
| 1,024, for up to 128 features | 62% | 100% | 100% | 100% | 100% |
| 128, for 600 features | 0% | 0% | 0% | 91% | 100% |

Two attempts to find rarer recurrence were not adopted. The shares are of binomial simulations, with 2,000 renamed and 100,000 intact nights.

| Attempt | Finds renamed IDs | Why not |
|---|---|---|
| Fisher's exact test against the usual overlap at 1e-4, if the estimate is below the limit | With 128 registers, 56% at an overlap of 20%. With 1,024, 17% at 2% | With 600 features, it withholds 2% of the unchanged nights, and three quarters of those with 40% churn |
| 4,096 registers | 99.9% at 2%, and the expected-failure test of 6 features passes | It fits the budget only up to 32 features, and 600 would add 10 MB to each manifest. A large input also has a quarter as many sketched extents, which lowers the overlap of rare IDs by the same factor |

MovieLens-100K, cut by time into nights of 3,000 to 40,000 ratings, had no false alarm in 44 nights, nor
with each night's rows shuffled.

## Counting each sample once

Putting the counts into each step's summary would send 10 KB between all hosts in every step. They travel
with each host's part of a commit instead, as skipped rows do. A host keeps its last 32 steps apart,
since it reads ahead and a recovery can undo a step. It sends all counts since the confirmed commit,
divided at each begun commit, and the coordinator adds those that its head lacks. Label sums are
integers per float32 exponent, so their order changes no bit.

A register is omitted only if an earlier step has lowered it. Comparing with everything that a thread
has decoded would include later steps, and make a commit depend on the host count.

A host's first part can have 154 KB of registers per half of the input for 600 features, which is 154 MB
from 1,000 hosts to one coordinator. So only a random subset of the extents is sketched, 218 for 600
features, and at most that many hosts send registers. Merging 64 parts takes 5 to 7 ms, and 1,000 take
70 to 100 ms. Encoding one adds 1 to 2 ms to a snapshot.

## Speed

CPU time per `marketplace` step of 1.2 million IDs, on a loaded AMD EPYC. Decoding and packing take 17 to
20 ms, and the whole step on one host about 270 ms.

| Sketch kernel | Keys in the cache | While decoding |
|---|---|---|
| One loop that hashes and updates | 2.4 ms | |
| Hash 1,024 keys in a vectorized loop first | 1.3 ms | 1.6 to 1.9 ms |
| Also prefetch, and test the block without a branch | | 1.35 to 1.7 ms |

Counting non-empty bags adds 0.5 ms, and the rest 0.3 ms. The difference between whole runs with and
without statistics varied from 1 to 7 ms on that machine, so the benchmark times the calls.

## Details of the implementation in 0.5.0

### Input statistics

In a large input, both estimates cover a random subset of the extents: at least 128 for up to 2,048 features, and 218 for 600.

For `marketplace`, counting takes 2.6 ms of CPU time per step of 4,096 samples, 1% of a step on one host. The statistics add
364 KB to a manifest, and twice that after a warm start (`python -m benchmarks.throughput.input_statistics_cost`, AMD EPYC).

### Corrupt input

- The share of trained IDs is the `id_overlap`. It is compared with the warm start's own overlap, or that
  between the two halves of its input, so session IDs in a log that is ordered by time pass. IDs that an earlier ancestor
  has trained pass too, as does a feature with fewer than 32 distinct IDs, such as a date.
- The loss of half of the clicks is found from about 300 clicks on. Renamed IDs are found if the usual overlap is at least
  10%, or 40% with 600 features, and more if the two inputs differ greatly in size.
