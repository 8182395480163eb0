# From the plan to the first step

**Problem.** With 4 billion rows on 64 hosts, the median host had its shards 10.5 s after the plan and the last after 27 s. The first step took another 2.9 s.
Stack samples of that run showed 4.7 threads in page faults, 2.0 in the seeding kernel, and one that faulted in the tracker's 3 GB alone.

**The limit.** A hypervisor backs each page at its first access. That costs 3.2 core-seconds per GiB, against 0.3 for a page that it still backs,
however the page is requested. A host needs 20 to 26 GB. The median host faults in 1.5 to 2 GB/s, and one with 50% steal time 0.3 to 0.6.
So the median host can finish before the plan, and the slowest cannot: it needs 35 to 70 s from its start, however short the listing is.

Figures without a cluster are from 4 cores of a shared Intel virtual machine with the same cost of page faults.

## Faulting in pages before the plan

Release 0.5.0 began after the listing, with one thread, and had 4 of 20 GiB when the plan came.

| Option | Outcome |
|---|---|
| From the agent's start, in one thread per core at nice 19 | **Failed on 64 hosts.** The load after the plan took 6 / 10 / 15 s (half, 90%, last), and 8 / 10 / 24 in a second launch. But agents on hosts with steal time started up to 33 s late, and planning began at 27 s |
| The same in a child process | Chosen. A loop of `mmap` and `munmap` ran 117,000 to 148,000 times per second alone, 16,000 to 20,000 beside the threads, and 89,000 to 123,000 beside the process |
| A quarter of the cores until the imports and the model check have ended | Chosen, on paper. A host with steal time got 2 to 3 cores in all, so its own nice values cannot protect its start |
| One `MADV_COLLAPSE` per 16 MiB instead of per 2 MiB | 1.34 to 1.41 GB/s instead of 1.21, and an eighth of the GIL handoffs |
| Seeding on first use | Not built. One step touches every huge page, so it needs small pages, and a check in every kernel that reads a row |

The wrong guess was that a low priority and few calls protect the agent. The late agents' main threads were blocked in imports, with no CPU time. `MADV_COLLAPSE` waits for
all cores while it holds the process's `mmap` lock, which is the probable cause. With the child process, the last of 66 agents [started after 5 to 7 s](full-size-speed.md#phases).

The limit rises with what the agent knows: a third of the free memory, 65% after the model check, and all but 5 GiB after the listing if that is more.
The last two exclude the dense model. Population also ends when the machine has less than 15% available, since several agents may share it.

The tracker's arrays and the snapshot buffer are private memory. They get the pages that the shards leave, because the kernel reuses freed pages first
and the hypervisor takes them back only within seconds. The estimate therefore includes them. Moving them into the arena would be certain, but they would
need another way to release pages. They are faulted in on all cores for 1 s, and then by one thread for which nobody waits. On a slow host they had
taken about 9 of 15 s. That thread can run during the first steps; its cost there was not measured.

## Seeding

| Nanoseconds per row of 128 | AVX2 | AVX-512 |
|---|---|---|
| The generator alone: 0.5.0 | 226 | 120 |
| The same loop, converting through integers | 179 | 91 |
| **Explicit vectors of 64-bit lanes** | **136** | **74** |
| Halves in 32-bit lanes, two variants | 137, 150 | 98, 90 |
| A stored `block16` row: 0.5.0 | 291 | 176 |
| With those vectors, batches of 8 rows and prefetching | 199 | 134 |

The two 64-bit multiplications per value are the limit, not memory. A host's 61 million rows take 12 core-seconds with AVX2. Other bits would need another generator.
A row of fewer than 16 columns still takes a whole vector: 30 ns instead of 19 for 8 columns, and 28 instead of 12 for one (AVX-512).

## The first step

Of its 2.9 s, 0.9 built the graph and filled the replicas, and 0.5 waited for input. A first launch now does both during the seeding, as a restore did.
A warm start cannot, since its Adam offsets come from the load. On 64 noisy hosts the first step then took 2.0 s, where later ones took 0.45.
Not built: faulting in the step buffers, which grow by 0.3 GB in the first three steps.

With relocation, the set-up had also made the table of locations on one core. Its passes now use all cores, a count replaces two sorts, and a recovery sends
a bit for each slot that has its own row instead of 4 bytes. With 14% of the rows moved, that is 42 MB per host instead of 244 (calculated).

## Restores

In a rollback, the slowest host took 17 s and used 1.1 cores. On average 6 of its threads waited for the lock of `Cancellation`, whose holder waited for the GIL.
That class now takes no shared lock before an abort. A range of rows takes at most 5 calls instead of about 25, and the passes over all slots run in blocks on all cores.

`python -m benchmarks.micro.restores DIRECTORY 30000000`, with and without `--relocation`:

| Rollback | Before | After |
|---|---|---|
| Seconds | 1.3 to 1.6 | 0.7 to 0.85 |
| Voluntary context switches | 25,000 to 29,000 | 8,800 |
| With relocation, seconds | 1.6 to 3.1 | 1.2 to 1.4 |
| Voluntary context switches | 20,000 | 13,000 to 14,000 |

The times of a restart in that benchmark vary more with the state of the free pages than with the change.

**After a loss**, dropped shards are reused already: their pages come back still backed. Only the growth is slow, 8 GB after the loss of a third, and 24 s on the slowest host.
Members now fault it in while the coordinator waits for the silent hosts, within 75% of the memory that their step buffers may still take. With 4 hosts and
1.6 GB each, 0.5 GB was resident 3 s after a suspension, and the new plan took it. Its gain in seconds was not measured.

Not built: reading relocated rows during the seeding. Buffers for the chunks would cost more page faults than the 2 s that they can hide.

## Result

`marketplace` with 24 million `block16` rows on 4 cores, three alternating launches with equal digests. The new code also has the changes of [the listing](time-to-first-plan.md).

| Seconds | Before | After |
|---|---|---|
| 1 host: from the plan to the first step | 6.3, 6.7, 8.9 | 2.2, 4.3, 4.3 |
| From the launch | 11.2, 12.0, 14.6 | 8.3, 10.6, 10.7 |
| 4 hosts: from the plan | 5.4, 9.8, 9.1 | 2.8, 2.6, 2.7 |
| From the launch | 16.8, 20.6, 18.0 | 16.5, 14.6, 15.1 |

The plan came 0.7 to 3.4 s later in these runs, whose cores were all busy.

**What remains** is the slowest host's page faults. Spares take the place of the slowest hosts, and any further one delays all. Only a smaller share for such a host would help.
