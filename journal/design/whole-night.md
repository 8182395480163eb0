# A whole night on 16 separate machines

## Question

No run on separate machines has had a warm start, an export to S3, dynamic tables or a compiled model, and the
[full-size run](full-size-time-table.md) had no room for its export. One machine cannot show what happens when each host reads and
writes gigabytes over its own link, and phases last minutes while the timeouts are seconds.

1. Does a night with all of these reach the reference's digest on 16 hosts of 8 workers, with a fault in the warm start, in training, in a
   commit, in the evaluation, in the export and in the publication?
2. Where does its time go, and what does each of these faults cost?

## Answer

**Three consecutive nights with 256 million rows have the reference's digest, loss and metrics**, the second after six faults and the third after four and a crash.
The export is the longest phase, at 3 to 5 times its limit, and a fault during it repeats all of it.
One defect grew with the model and is fixed: [the coordinator deleted an export one request at a time](../bugs/serial-deletion-of-exports.md).

## Conditions

Revision 5841dccc. `marketplace`, 600 tables of 128 float32 weights, batches of 8,192, `portable_arithmetic`, AVX2 kernels, default timeouts.
100 tables with 40% of the rows are dynamic, some with an admission threshold or `ttl_steps`, and 300 are hashed. The model is a compiled PyTorch module:
attention over one sequence, gated sums of the other bags, two cross layers and dropout. Its program and the kernels were cached.
An export has about 134 GB in 1,000 files.

16 hosts without a spare have 8 cores, 8 workers, 32 GiB and 22.4 GiB of free disk each (EPYC of family 25, virtual, with a network that runs on their cores).
The input, the warm start and the output are in SeaweedFS, with 32 volume servers of one core and a gateway on each host. One more machine has its filer and one etcd member.
Plain tests on all hosts at once, median (slowest), MB/s: all-to-all streams 289 sent (176) and 286 received (158); writes with fsync 725 (409).

| Night | Job | Faults | Seconds | Digest | Reference |
|---|---|---|---|---|---|
| 1 | Cold start, 12 steps | None | 197 | `cd179fe6ff89cbc1` | `reference` |
| 2 | Warm start, 96 steps over 12 batches, a commit every 24 | 6 | 633 | `c54e27b51d925afa` | `reference`, from the cluster's export: 1,299 s and 19 GiB |
| 3 | The same with 72 steps and another `seed` | 4, and a crash | 687 | `12f4cb17185f9d9a` | `reference` with a filter |

With another seed, every row of a static table differs from its initial value and is committed, as in a model that has trained for months. Those rows
do not fit the reference's machine, so a wrapper added the hashes of the 142 million that no sample reads to the digest, and dropped them.
With a million rows, that wrapper had the digest of the unchanged `reference`. Each step has one loss in all its replays.

The disks set the size. A warm start is planned as if all rows were committed: 14 hosts were accepted, and 13 refused. In night 3 the fullest disk had 2.1 GiB left.
Each result is one run, with wrappers that record and inject the faults. The run was model-run, and took 100 core-hours.

## Where the time goes

Seconds until 50%, 90% and all hosts had finished, in attempts that no fault interrupted. A limit is the median host's bytes at its rate of streams.
Shares are of core time, up to the 90%.

| Phase | Night | 50% / 90% / last | Limit | Use and waiting | The last hosts |
|---|---|---|---|---|---|
| Start and listing | 1 | 5.4 / 6.9 / 7.5 | | 56% idle | 16–18% steal time; mean 5% |
| Until all workers have started | 1; 2 | 23; 12 | | The first launch on these machines is slower | Not traced |
| Planning | 1 | 4.4 | | Probes 1.8, search 2.6 | The coordinator's search |
| Seeding rows | 1 | 1.2 / 1.6 / 1.7 | | 41% busy. The pages were faulted in during the start | |
| Warm start | 2 | 59 / 67 / 68 | 31 (8.9 GB) | 71% idle, 11% steal. 5.2 of 8 threads wait for S3 | 15–34% steal time; up to 9.8 GB |
| – with another seed | 3 | 80 / 88 / 96 | 38 (10.8 GB) | 77% idle. Each host also reads all keys, 2 GB | 10–24% steal time |
| Evaluation of 32,768 samples | 2 | 1.4 / 1.4 / 1.4 | | | |
| Step without a commit | 1 | 0.24 / 0.25 / 0.25 | 0.13 (38 MB) | 43% busy, 51% idle, waiting for messages | One host with up to 38% steal time sent the last gradients in 9 of 10 steps |
| – replies received | | 0.06 / 0.07 / 0.08 | | | |
| – gradients sent | | 0.13 / 0.16 / 0.20 | | | |
| – gradients received | | 0.22 / 0.23 / 0.24 | | Waits for the last sender | |
| All steps, median; slowest 1% | 2 | 0.36; 3.1 | | The slowest wait for a commit | |
| Last commit | 1 | 2.6 / 2.9 / 3.1 | 2.0 (0.59 GB) | 60% idle, links 75%, disks 11% | 19–22% steal time |
| Commit of all rows, during training | 3 | 30 / 34 / 34 | 26 (7.6 GB sent, the mean, with the steps) | 58% idle, links 76%, disks 24% | Disks 36–47% busy |
| Return of relocated rows | 1 | 1.3 / 2.1 / 3.4 | | 77% idle | 34–38% steal time |
| Export | 1 | 134 / 146 / 154 | 28 (8.2 GB each way) | 74% idle, links 20%. Volume servers 47% idle | 12–14% steal time; up to 10.9 GB |
| – on 15 hosts | 2 | 98 / 111 / 117 | 31 (9.0 GB) | 69% idle, links 28%. Volume servers 43% idle | 12–24% steal time |
| Publication | 2 | 5.5 | | One host | |
| – which evicts an export | 3 | 23 | | 18 after the swap, mostly deletions | |
| Whole night | 1 | 197 | 32, without the start | | |

The export waits for requests, and neither for a link nor for a core: each of four threads uploads a part, and then reads it back in blocks of 4 MiB, one at a time.
On a store of four volume servers, one plain client wrote 187 MB/s and read 141 with 4 threads, and 278 and 343 with 16.
More threads were not tried in the product: the volume servers' idle time allows about twice the rate at most, and each upload buffers 10 MiB.

## Faults

| Night | Phase | Fault | Cost |
|---|---|---|---|
| 2 | Warm start | An agent killed after 15 s | 26 s. The other 15 plan again and read from the beginning. It joins later, with a pause of 8 s |
| 2 | Training | The coordinator killed, and its disk emptied | 16 s until the next step, and 6 steps |
| 2 | Commit | Two agents killed | 18 s, and 19 steps |
| 2 | Evaluation, during the last commit | The coordinator killed | 17 s, and 24 steps |
| 2 | Export | A machine destroyed after 41 s | 68 s: those 41, detection 4, restore and evaluation 9, deletion 10, return of rows 4 |
| 2 | Publication | The coordinator killed just before the swap | 171 s: recovery 18, deletion 25, and the whole export |
| 3 | Warm start | An agent paused for 10 s, after 15 s | 24 s. It is not awaited |
| 3 | Commit of step 0 | An agent crashed, see below | 106 s, and 23 steps. All hosts read the warm start again |
| 3 | Training | An agent killed, and its disk emptied | 12 s, and 36 steps |
| 3 | Commit | Two agents killed, and their disks emptied | 54 s, and 7 steps. The other 13 lack disk space, say so, and wait 21 s. The restore takes 31 s, and the next commit 56 s with its repair |
| 3 | Evaluation, during the last commit | An agent killed | 17 s, and 24 steps |

There was no OOM kill, full disk, or recovery without a fault.

The crash was not injected. It was a protection fault in CPython 3.11.7's `PyFrame_GetBack`, within one period of the wrapper that walks all threads' stacks twice a second.
The product reads `f_back` only while it records a model's code, so the wrapper is the probable cause. There is no core file, and eight runs of a small program that walks stacks in the same way showed no protection fault.

## What remains

These cost time, not results, and were left unchanged.

- **A fault repeats the whole warm start or export.** The survivors' loaded rows and verified parts belong to a generation. On one machine, a coordinator that was killed just
  after the swap also caused a second export. Keeping parts would need attempts that outlive their generation, in the protocol that protects the published model.
  `test_complete_parts_of_an_export_are_not_written_again` is the expected failure.
- **With other settings of a dynamic table, each host reads all its keys,** so that time and memory grow with the model, not with a host's share. The plan reserves the memory.
- **A cold start is planned for the rows that it changes, and a warm start for all rows.** A first night can therefore fit disks that its second is refused on, although
  night 2 used at most 4.1 GiB of a disk.
