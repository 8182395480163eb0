# A restore of relocated rows exceeded the planned memory

**Found by** a model-run comparison of planned and measured peaks, after a run of 4 billion rows had only 1.4 GiB free on a survivor.

## That run

The 1.4 GiB were planned. For 43 hosts that may each use 29.4 GiB, the planner drops relocation, shrinks the snapshot buffer to a sixteenth, and fills the fullest
host to 29.2 GiB. The free memory was the system's reserve. But that plan's [limit for step buffers was too high](input-outside-the-budget.md).

## A scale model

Rows of 4 floats make the terms per row dominant: 48 million rows on 4 hosts, one memory cgroup each, a warm start so that every row is stored, and a snapshot buffer of a sixteenth. One host is killed.
The figures are the fullest survivor's anonymous and shared memory in MiB, from one run each.

| | Plan for 3 hosts | Restore | Training afterwards |
|---|---|---|---|
| Without relocation | 1,655 | 1,493 | 1,560 |
| With it, before | 2,218 | 2,579 | 2,243 |
| With it, after | 2,659 (`plan`, without the warm start) | 2,562 | 1,956 |

Under a limit of 2,355 MiB, between the old plan and the peak, the survivors now plan without relocation, and finish with the same digest and no kill.

Other jobs stayed within their plans: dynamic tables with evaluations, the loss of a host and an export took 922 MiB of 1,085, and a dense model of 7 million parameters
with an export 1,508 of 2,586. A compiled model took 1,243 of 1,556 [after its compilation](prefaulting-starves-compiler.md). The stripe buffers of 14 or more hosts were not measured.

**Causes.** The plan has 64 bytes per relocated row, of which training uses 48. A restore under another plan has the trackers and slot maps of both plans, the messages
of the reassignment and the list of copies at once: 88 bytes. It also gave the unused part of the snapshot buffer to dropped shards. Afterwards, a reference cycle kept the
loaders' arrays and the old tracker's entries, about 20 bytes per row, until a full garbage collection.

**Fix.** The 28 further bytes come first from the part of the snapshot buffer that is not resident, before any dropped shard does, and the planner counts the rest. The arrays are freed at their last use.

**Wrong guess:** that freeing them early would lower the peak. It has several maxima within 100 MiB of each other, in threads that run concurrently to shorten the restore.

**Tests.** `tests/planner/test_planned_memory.py` and `tests/checkpoint/test_relocated_rows.py`.

**Cost.** None to a plan with the default buffer and rows of 168 bytes or more. Otherwise a nearly full cluster may plan without relocation, so no job is refused. A restore keeps fewer dropped
shards in memory, and reads those rows from disk.
