# Redundancy, repair and compaction

## Problem

Up to release 0.4.1, a file had a full copy, up to 8 data stripes and one XOR stripe, on the next hosts by index.
That survives any two losses, but hosts fail by racks and zones. With real agents, destroying 4 of 12 hosts, or
3 of 9, lost the model, and partitioning 4 of 12 stopped the others. Six random losses among 64 hosts destroyed it
in 60% of simulated trials.

## How many losses

| Option | Bytes sent per byte | Outcome |
|---|---|---|
| Require `commit.url` | 1 | Rejected: the default must be safe without object storage |
| Two losses, with labels that spread the pieces | 1.125 | Rejected: ten pieces need five racks, and labels |
| Copies on a third of the hosts | 2 to 9 | Remains as `commit.redundancy = "copies"` |
| **A local copy, and Reed-Solomon stripes that tolerate a third** | 1.25 to 1.5 | Chosen |

No scheme sends less: any `n - t` of the writer's `n - 1` peers must together have the whole file. Three copies on
4 hosts sent 657 MB per host against 493 MB for stripes, at about equal CPU time (`benchmarks/micro/commits.py`, with
XOR). The link is the bottleneck of training, so stripes are the default.

With 12 agents on 5 cores and 100 Mbit/s links, one run each, training now resumes from the reported commit, and
reaches the reference's digest:

| Fault | Resumed after |
|---|---|
| 4 adjacent hosts destroyed; the same with copies | 5.8 s; 8.6 s |
| 3 of 9 destroyed, interleaved | 5.6 s |
| 4 partitioned for 60 s | 5.9 s |

## The code and its library

PyECLib ships ISA-L in its wheels. Every choice of `k` stripes was decoded:

| Matrix | Result |
|---|---|
| `isa_l_rs_vand`, whose first parity stripe is the old XOR | Fails for 10 patterns of 10 + 5, and 820 of 16 + 7 |
| **`isa_l_rs_cauchy`** | Decodes all 2,449,698 patterns of the groups of 4 to 26 hosts |

The library's fragments have an 80-byte header with its version. Storing those would tie the format to the library
and prevent reading a range. So only payloads are stored, and the decoder takes headers from an encoding of zeros.
A test compares the stored bytes with an encoder that was written from the format's page.

The binding holds the GIL and copies its input and output, so the size of a call matters. GB/s on one core:

| Bytes per stripe and call | 16 KiB | 64 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|
| 2 + 1 | 8.4 | 11.9 | 11.3 | 2.9 |
| 8 + 3 | 10.4 | 11.4 | 8.8 | 2.3 |
| 16 + 7 | 5.4 | 6.4 | 1.9 | 1.6 |

The decoder's calls have 32 KiB per stripe. Calling the wheel's private ISA-L through `ctypes` would avoid the copies, but depends
on a file name inside the wheel, and was not built.

The encoder runs beside training, where a thread that needs the GIL waited for the whole switch interval. It is now a kernel
without the GIL, which cuts the stripes and applies Horner's rule to 128 bytes at a time. The library decoded them until [a kernel replaced it](restore-at-scale.md).
On a busy machine, three alternating runs of 2 GB that were not in the cache, with the copy into stripes:

| Stripes | Library, CPU s per GB | Kernel | Median delay of another thread's wake-up, ms |
|---|---|---|---|
| 2 + 1 | 0.28 to 0.30 | 0.15 to 0.16 | 0.70 before, 0.08 after |
| 8 + 3 | 0.26 to 0.27 | 0.22 to 0.26 | 0.70, 0.09 |
| 16 + 7 | 0.32 to 0.36 | 0.37 to 0.40, which is worse | 1.32, 0.09 |

Stripe units shrank from 1 MiB to 4 KiB. Decoding needs whole rows, so with `k` = 16 a chunk of 2 MiB would read 16 or
32 MiB. It now reads at most 128 KiB more than its size.

## Groups

Pieces per commit grow with the square of a group's size, so larger clusters have several groups.

| Assignment of the hosts, sorted by domain and address | Outcome |
|---|---|
| Round robin | The first design. Of 75 hosts, a contiguous third has 7 of a group of 18, which tolerates 6 |
| **Round robin that restarts after each third** | No third has more than `t` hosts of a group. Tested for 4 to 149 hosts and around 1,000 |

A declared domain is contiguous in that order, so the same rule covers it. A larger one raises `t`. That must end
somewhere: with 23 hosts in one zone and 1 in another, the single host would store the whole model. The limit is 3 bytes
per byte, and `status` then shows that no domain is tolerated.

**Stored files are checked against the losses, not against the groups.** So new groups move nothing: adding 60 hosts to
1,000 copies no piece. Growth that raises `t`, as from 6 hosts to 7, costs about one byte per stored byte.

**Groups still should not change**, because each further set of hosts that shares a file is another way to lose one.
Groups that remain whole and safe are kept. The table has the probability that simultaneous random losses destroy the
model after 8 replacements at random addresses, if files of all 9 generations remain (20,000 trials):

| Lost hosts | Without replacements | All regrouped each time | **Whole groups kept** |
|---|---|---|---|
| 13 of 64 | 2.1% | 12.6% | 11.7% |
| 30 of 200 | 1.5% | 8.1% | 4.1% |
| 100 of 1,000 | 0.3% | 2.1% | 0.7% |

It gains little with three groups, which have almost no slack under both the contiguous third and the limit of 1.5.
The first version checked a kept group only for the file of its first host. A random test found groups that were unsafe for
the other writers.

That table omits the repairs, which put each lost piece on another host and so create far more sets. With the real `plan_repair`
(`measure_fatal_fraction` in `tests/redundancy/test_loss_policy.py`, 5 seeds of 5,000 trials), 13 losses of 64 are fatal in 2.2% of trials without replacements, and:

| After replacements | 8 | 16 |
|---|---|---|
| Whole groups kept, as in 0.5.0 | 20% | 35% |
| Each host stays in its group, and a new one takes the vacancy | 5.8% | |
| The same, and lost pieces go to that new host | 4.1% | 4.6% |

A group then drifts from the order of the addresses, so it gets up to 3 more parity stripes to survive every contiguous third. Beyond that, or if the number
of groups changes, hosts are regrouped as before. In a simulation of 3 seeds, stripes sent 1.64 bytes per byte after 8 replacements and 1.70 after 24, instead of 1.49.

The rest came from files that still satisfy the policy without one piece, and so were not repaired. Counting them as degraded would block deletions for as long as that one host
cannot take its piece. So the first commit of a generation requests these copies with the others, but does not fail without them. That gives **2.4% after 8 replacements and 2.6% after 16**.
The new host then receives a full share, as in small clusters, and that commit waits for it. Copies that are made while a silent or leaving host
is awaited know no groups, so these figures are the best case, and the second row is closer to those faults.

## Many small pieces

All hosts in one process on 5 cores of a shared machine and disk, so that a time is nearly the sum over the hosts.
Seconds; two alternating runs, each a median of 7 small or 3 large commits, or of 3 restores.

| | Hosts | XOR, two losses | Reed-Solomon, a third | Copies, a third |
|---|---|---|---|---|
| Commit of 100 rows per host | 4 | 0.11, 0.07 | 0.09, 0.07 | |
| | 12 | 0.56, 0.44 | 0.71, 0.45 | 0.28, 0.55 |
| | 24 | 1.4, 0.9 | 3.7, 3.4 | 1.3, 1.7 |
| Commit of 310 MB of rows in all | 4 | 0.29, 0.32 | 0.44, 0.59 | |
| | 12 | 1.0, 0.9 | 0.9, 1.6 | |
| | 24 | 1.6, 1.2 | 3.2, 2.6 | |
| Their restore without two hosts | 4 | 0.5, 0.6 | 0.6, 0.8 | |
| | 12 | 1.3, 1.5 | 2.0, 1.9 | |
| | 24 | 1.4, 1.6 | 5.2, then 1.6 | |

A piece costs 4 to 9 ms of CPU here, for its thread, calls, buffer and two fsyncs. That is at most 0.2 s per host and commit.

- **Small segments as copies** would save about 0.1 s of that on 24 hosts, and send 8 bytes per byte. They are not used.
- **Small manifests are copies**, since the whole job waits for that one file, and any one of its disks can then name the
  missing files. Above 1 MiB they are striped: 8 copies of 20 MB would occupy the coordinator's link.
- **The 5.2 s** came from counting a call as 4 KiB. Each chunk was then read from 16 stripes, although one call to the
  full copy sufficed. The second run counts 64 KiB.

## Cost without faults

`compare marketplace --seconds 55 --no-export`, on 32 cores with 5 Gbit/s links, alternating between `f9936b0` and
`6c72bdc`. Each run has one or two commits, and all have the same digest. Thousands of samples per second:

| Hosts and workers | XOR | Reed-Solomon | Ratio of the medians | Commit traffic, kB per sample |
|---|---|---|---|---|
| 4 of 4 | 29.5, 28.9, 32.6 | 28.0, 29.6, 21.5 | 0.95 | 3.6 in both, of 55 |
| 16 of 1 | 18.1, 22.3, 22.9 | 21.2, 22.0, 19.3 | 0.95 | 5.1 and 6.8, of 114 |

**The target of at most 2% is not shown.** Runs of one revision differ by up to 38%. The 28.0 had 8% of its CPU time
stolen. The 21.5 has no explanation: it made a second commit, its interface counters gave only 4.3 kB per sample, and with the 19.3
it took 322 s instead of about 180. The bytes predict no loss on 4 hosts and at most 1.5% on 16. More and longer runs are needed.
The encoder cannot explain 5% either: the library took 0.3 s of CPU time for a commit of 1.1 GB, which is 0.13% of four cores
at an interval of 60 s, and 0.5% of that interval if it had stopped the whole host.

## Reads

A restore waited up to 32 s for hosts that had left after their inventory. The old reader retried a silent host with the
long timeout before it tried other copies of the same pieces. The reader now has one cost per piece and address, and
chooses again whenever a read ends or is overdue. After 5 of 10 hosts had left, the restore took 2.7 s.

A fixed hedging delay would duplicate reads exactly when the link is full. So it is four times the recent mean, and at
least 1 s, because the first reads are small indices.

## Tolerance and repair

Enumerating pairs of hosts does not extend to 8 of 24, which has 735,471 choices. The exact tolerance now comes from a
branch and bound over only the stripes with several holders, cached by layout. A repair asks it for a fatal loss, adds one
piece that survives it, and repeats. Bytes per byte of a file, against 1.25 to 1.5 per live byte for a rewrite from memory:

| Hosts | The file's writer survives | It is lost |
|---|---|---|
| 12, one replaced | 0.12 | 1.0 |
| 12 to 11 | 0.5 | 1.9 |
| 13 to 12 | 0 | 0 |
| 12, four replaced | 0.5 | 1.4 |
| 12 to 8 | 0.9 | 1.9 |
| 24 to 16 | 1.6 | 2.6 |

The usual cost of Reed-Solomon, reading `k` stripes to rebuild one, occurs only once per file of a lost writer. All other
stripes are computed from a local full copy. The coordinator rewrites a file where that sends less, and always if it has lost
an XOR stripe, for which no encoder remains. A rewrite could make a flipped bit permanent, so the sweep compares each unchanged
row with its stored hash. [piece-repair.md](piece-repair.md) has the reasons for copying pieces at all.

## Compaction

| Policy | Computed effect when 60% of the rows change per interval, at random |
|---|---|
| Retire a file that is less than half live | Every commit rewrites the previous one: 67% more traffic |
| **Retire the emptiest files while dead rows exceed live rows** | About 7% more traffic; at most twice the live size on disk |

Small commits are bounded by count instead: at 16 files, the smallest are merged while each is no
larger than the bytes being written. In a test of 1,000 equal commits that writes less than 10 times
their size, and never rewrites a large base file.

Each host decides alone, at the snapshot, and reports the files in which it still has rows. The
coordinator keeps a file while any host does. A decision by the coordinator would have to precede
the snapshot and would lag by one commit.

## 1,000 hosts

Only the coordinator has the manifest; sending it to every host would be quadratic. CPU time for a
synthetic manifest with 600 tables and ten pieces per file, as in 0.4.1:

| Files per host | Manifest | Encode, group and check, per commit | Decode, locate and assign, per recovery | Sent to one host |
|---|---|---|---|---|
| 3 | 3.2 MB | 0.04 s | 0.12 s | 12 kB |
| 16 | 16 MB | 0.22 s | 0.67 s | 61 kB |

Groups of 24 make the list of pieces 2.4 times as long: 20 MB for 8 files per host. Checking those against the loss policy
takes 0.17 s, and the tolerance for `status` 0.04 s. Choosing between copies and rewrites takes 0.1 s after one loss. After
333 it took 36 s, and takes 5.3 s since the files of one layout share a plan.

## Details of the implementation in 0.5.0

### Redundancy

Hosts are contiguous in the order of their failure domains, and then of their addresses. A manifest of up to
1 MiB has `t + 1` copies, and every agent stores the head.

**The actual tolerance** is `loss_tolerance` in `status --json` and `inspect --json`: the commit survives the loss of any
`host_count` hosts, or of any `domain_count` domains. `status` counts the pieces that connected agents have listed since their start, and `inspect` those
in the given locations. It is below the table's after a loss, a join or an upgrade, until the next commit. It is null if a
file is unreadable, and in `status` until the coordinator has read the manifest. `inspect` also prints `recorded_loss_tolerance`,
that of the commit when it was made, which needs only the manifest.

If a file cannot be reconstructed, the job waits and names the missing pieces and the hosts that had them. It never
falls back to an older commit.
