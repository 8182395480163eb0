# From the launch to the first plan

**Problem.** With 600 tables on 64 hosts, the first plan came 31 s after the launch, in a job whose limit is about 50 s. The
hosts were idle for most of that time. [time-to-first-step.md](time-to-first-step.md) has what follows the plan.

## Where the time went

These are the events and stack samples of two launches before these changes. Their cores were about half as fast as the
development machine's.

| Seconds, until the last host | 64 hosts, 11.3 GB | 32 hosts, 5.7 GB | Cause | Change |
|---|---|---|---|---|
| Until the listing begins | 3 | 3 | Imports | None |
| Listing | 15.7 | 6.0 | The servers sent 1.6 GB/s, and 29 GB in all on 64 hosts | [Each byte once](../bugs/listing-repeats-slow-reads.md) |
| Forks and input kernels | 0.5 | 1.3 | They waited for the listing, which they do not need | They run during it |
| The planner's sample | 3.8 | 1.2 | It waited for the checksums, and then behind repeated reads | It needs only the footers |
| Timing the kernels | 1.3 | 1.4 | 0.25 s of measurement. The slowest host faulted in 160 MB for 1 s | It uses prefaulted pages |
| Timing the links | 1.9 | 0.7 | Connections, 32 empty all-to-alls, and 99 MB at the slowest link's rate | Fewer empty ones |
| Search | 5.1 | 2.7 | On 64 hosts, a third was the imports of its process | An earlier process, and a kernel |

## Why all input is still hashed first

The checksums take `input bytes / storage rate`: 7 s here, and 7% of the time in which these hosts train on the same bytes.
Five rules depend on them.

| Rule | Needs every checksum |
|---|---|
| A resume refuses a changed file, but accepts a copy in another directory or bucket | At the first commit. The original may be gone by the resume, and a copy has another time and may have another ETag |
| A write during the job ends it, but `chmod` does not | Before the file's change time changes |
| A retry on the same samples trains nothing, and a withdrawn run is refused | Before the run begins: the run key is a hash of all checksums, also in existing exports |
| An ancestor's file, or an evaluation file, is refused as training input | Only for equal footers, but the export must store all for its descendants |
| Hosts with their own copies have the same input | Before they train together |

| Option | Result |
|---|---|
| Footers and sampled pages | Rejected: [relabelled rows](listing.md#a-rewritten-parquet-file) can leave both unchanged |
| Checksums from the reads of training | Rejected: a file that was not yet read has none at a resume, so a copy of it must be refused or a rewrite accepted. A run with a deadline would have no run key. A checksum also covers a whole file in order, while hosts read its row groups in any order |
| Hash during training, and delay the first commit | Rejected: with terabytes, minutes of steps would be neither durable nor known to be needed |
| Measure and search during the hashing | Not built. Hosts would join with a provisional fingerprint, or measure outside a generation. Where the listing fills the links, it halves the measured rate. It could gain at most the 4 s between the workers' start and the listing's end |
| **Hash once, and do beside it what needs only footers** | Chosen |

The coordinator reads the footers itself, and its sample equals the one from the finished listing. It does so for up to 512
remote Parquet files of 16 MiB on average, and stops if the listing ends first. In the runs below, that adds 1% to the bytes. A first round of footers on all hosts was rejected on paper: it idles the servers,
and doubles the listing of many small files.

`pq.read_metadata` builds an index of the columns in Python, which nothing here uses. Without it, a footer of 614 columns takes
10 ms instead of 17.

## The search

CPU seconds for the full-size job, in two alternating runs. All plans are byte for byte the same.

| Swaps | 64 hosts | 16 hosts | 4 hosts | 64 to 45 hosts |
|---|---|---|---|---|
| NumPy | 1.52, 1.55 | 1.65, 1.66 | 0.13 | 0.33 |
| A kernel with one loop per pair of shards (other runs) | 1.33, 1.44 | 1.77, 2.08 | 0.13, 0.19 | 0.31 |
| **A kernel that vectorizes over the incoming shards** | 1.07, 1.07 | 1.17, 1.19 | 0.12 | 0.30 |

The first kernel lost to BLAS where a host has many shards. The rest of the profile is flat: 400 evaluations of the cost model
take a third. Forking one process per candidate would save about 0.5 s more, and was not built. We suspected that the search had
become slower since 0.5.0, but that release took 1.51 s.

The process of a first search now starts before the measurements, which hides its 0.85 s of imports.

A recovery was reported to plan for 9 s after the loss of a third. In the later run, that search took 1.1 s and the connectivity
probe 0.5 s. A probe took 6 s only where it waited for hosts that had just lost power.

## The link measurement reads the slowest link

It read 153 and 106 MB/s on two clusters whose median host streams about 344. Every all-to-all waits for every peer, and only
four are in flight, so all hosts finish together and their median hides nothing. Six hosts with links of 50 MB/s measured 50.3, and
20.1 when one link had 20. Plain streams gave the slowest host of the first cluster 117 to 156.

It was left so. A synchronous step waits for the same link, and the full-size plan is the same at 60, 106, 153 and 344 MB/s.
The automatic commit interval also uses this rate, and is therefore longer than the median link needs.

## The template

An agent started its template only after it had imported the readers and read the input's schema. It now starts it first, and
sends the job later. One `agent` of the `demo` job had its plan after 4.08, 4.26 and 4.51 s instead of 4.40, 4.33 and 4.71, on 3 busy
cores. We had expected 0.6 s. `train` is unchanged: 4.8 to 5.2 s against 4.9 to 5.1.

The template takes 1.1 s to import PyTorch, 1.0 s for other modules and 1.2 s to load 86 cached kernels, and is the critical path
of `train` on small input.

| Not built | Would save | Why not |
|---|---|---|
| Parse a cached kernel's bitcode only when another kernel links it | 0.9 s | It replaces more of Numba's private methods, and their symbol tracking |
| Let the agents of `train` read the schema instead of the launcher | 0.55 s | It changes the settings hash of stored outcomes |

## Results

`train` with 4 hosts on 3 busy cores read 49 `marketplace` files (1.78 GB) from one S3 server that was limited to 200 MB/s. Old and
new code alternated, and all digests were equal. The new code had the changes to the listing, the sample and the search.

| | Old | New |
|---|---|---|
| Fetched until the plan, GB | 4.55, 4.82, 4.76 | 1.97 each |
| End of the listing, s | 23.6, 27.8, 26.6 | 16.8, 16.7, 15.8 |
| Plan, s | 31.0, 34.1, 32.4 | 18.6, 19.0, 18.1 |

With the change to the listing alone, one run took 3.0 s from the start of the planning to the plan, against 1.6 to 2.2 s here.

### At full size

We predicted a plan at 14 s. The one launch with these changes had slower machines, with 14% of steal time, and its plan came at 36 s.

| Seconds, until the last host | Before | After | |
|---|---|---|---|
| Fetched until the plan, GB | 29 | 12.3 | The input has 11.3 |
| End of the listing | 18.7 | 14.9 | The servers sent 1.1 GB/s instead of 1.6, and were busy from 3 s on |
| Start of the planning | 19.2 | 27.1 | [Prefaulting](time-to-first-step.md) starved the imports of some agents |
| End of the sample | 23.0 | 16.3 | The footers took 9 s: each of 600 requests queued at the server |
| Timing the kernels | 1.3 | 0.9 | |
| Timing the links | 1.9 | 4.3 | 1.8 s were the empty all-to-alls, each of which waits for every descheduled host |
| Search | 5.1 | 3.2 | It had gained candidates meanwhile: 10 instead of 6 |

Two changes followed, which were not measured there. The footers have 24 threads instead of 8. A series of 5 empty all-to-alls comes
first, and the one of 16 follows only if it will take under 0.15 s. In that launch, the result was the upper limit of a message's cost anyway.

What stands in the way of a plan within 8 s: 3 s of imports, 7 to 11 s of hashing at the servers' rate, about 3.5 s of measurements and 3 s of search.
