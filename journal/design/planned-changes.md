# Joins and other planned changes of generation

## Problem

With 2 GB per host on 8 machines of 2 cores, a join stopped training for 16 to 27 s
([returning-hosts.md](returning-hosts.md)). The target was 3 s. **It is missed: the gap between two steps is
now 4.1 to 5.6 s,** of which 0.3 s is the step itself. **The steps that a join loses have hardly changed.**

A new plan starts from a commit, so the pause contains one. Its size is the obstacle. The first steps after a
snapshot each change 24 MB of a host's files and stripes, which is 0.2 s of its link, and a step takes 0.3 s.

## Method

`benchmarks/multihost/run_faults.py --faults preempt --replacement-seconds 15` (20 in the first four runs), with
`marketplace`, 28 million rows, on one group of 8 virtual machines. One was replaced before the last two
rows of the table. A host leaves with its disk, and an empty one starts at its address. The times are from
wrappers around the agent's functions. All 116 commits that I compared have the reference's digest.

Each row adds to the previous one, and is one run. Prefaulting, the repair by copies and the loader that decodes each
row once landed meanwhile, so differences under a second mean nothing. A single value beside several gaps is of the first join.

| Change | Gap, s | Last commit | Median load | Joining host's load | Start to first step |
|---|---|---|---|---|---|
| None | 16.8 | 7.6 | 2.4 | 6.5 | 2.2 |
| Commits before the stop, the permutation with NumPy, the engine built during the load | 19.8 | 8.2 | 2.6 | 8.8 | 1.6 |
| Delayed steps, early segments all at once, compaction ahead | 15.1 | 4.7 | 2.6 | 8.4 | 1.6 |
| Early segments in batches, deferred compaction, kernels for the slots | 5.6 | 2.1 | 1.5 | 1.5 | 1.4 |
| One more round; samples and replicas during the load | 6.6, 6.4 | 1.6 | 1.8, 2.1 | 3.8, 3.7 | 1.0 |
| The stop overlaps with the last preload | 6.2, 5.7 | 1.0 | 1.6, 1.7 | 3.8 | 1.1 |
| No slot map in the preload | 4.1 | 1.0 | 1.6 | 1.8 | 1.1 |
| The same, with the engine built after the slot assignment. Not kept | 4.4, 5.6, 4.7 | 1.2 | 1.4 to 1.8 | 1.9 | 1.0 |
| **No reads from a predecessor's disk** | **5.5, 4.7** | 1.1 | 1.9, 1.6 | 2.9 | 1.3, 1.0 |

## Converging before the stop

| Option | Result |
|---|---|
| Commit while training continues, as in the pre-copy of a virtual machine | Commits of 57, 16 and 13 steps. A commit that shares the link is hardly faster than the steps that it saves |
| **Also delay each step, by up to 1 s** | 79, 10 and 3 steps. No step takes over 1.7 s |
| Load each commit after its confirmation | The load takes as long as the commit, and the steps meanwhile undo the convergence |
| Load it when all full copies are written | The slowest sweep took 8 s of a commit's 11, so little was gained |
| **Load each member's full copy when it is written** | The joining host ends 1 to 4 s after a large commit |
| Compact ahead in the first round | That round grew by about a quarter, and one host still compacted in the third |
| **Let the later rounds exceed the limits of compaction by a quarter** | No compaction in any later round |

A preload names its rows' segments, not a commit. If the commit is abandoned, those names are in no manifest, and
the rows are stale like a survivor's uncommitted ones. The digest check after the restore is unchanged.

The first round also serves as the repair. In these runs the repair's own timer was always earlier.

## Rows in their slots

| Option | Result |
|---|---|
| Managers that do not depend on the host count, and a joining host with only free slots | Not built. It removes the assignment, the permutation and half of the joining host's load. But it needs pools of different sizes, a new field of the plan, and a planner that repairs such plans |
| Permute in memory, matching rows by sorts in NumPy | No gain over reading the own disk: 2.6 s against 2.4 |
| **The same with kernels** | 1.5 s. Listing a slot map's rows fell from 0.15 s to 0.03. Matching takes 0.1 s and the copies 0.3 |

Dropped shards stay allocated until their rows have moved, within the part of the snapshot buffer that a restore does
not use. Rows beyond that are read from disk. A hash moves with its row, as for any retained row.

After a host has left, the survivors' median load was 2.7 to 5.9 s in 10 recoveries, against 5.3 s in one before. They
still have to fetch that host's rows.

## What a join costs

Seconds lost against the median step, from the end of the joining host's listing to its first step. They include the
repair, and the commits that a periodic one would otherwise have made later.

| | Lost | Commits, MB per host |
|---|---|---|
| Before | 25 | 1,270 for the repair, 950 in the pause |
| Now | 19, 26 | 600 and 780 for the repair; 900 and 1,070; about 290; about 130 in the pause |

The rounds turn a pause into slow steps, and add 400 MB. They save the joining host's load and about 2 s of the restart.
Predicted, not measured: loading the stop's own commit early, without rounds, would pause for 12 s and lose 3 to 4 s less.

## SIGTERM and a restart

The gap was 36.8 s in one run before, and 22.5, 27.2 and 20.8 s afterwards. `fault_report` gives 34 s lost, and 23, 29 and
18. The faults were 100 to 160 s apart. The host exited after 8 to 10 s, and no step was replayed. The runs are not
comparable: the first had a commit of 12 s, and the bug below. What remains is the commit (8 to 9 s), the restart and the start (8 s), the restarted host's load
(5 to 10 s), and the first step.

In the first run the coordinator got the signal. Its successor had planned for 7 hosts, and treated the return as a join of
that plan, so the median host loaded for 8 s. The members of the latest commit now get that commit's plan.

## Wrong guesses and bugs

- The head after a loss still has a slot map for the lost host's index. The joining host preloaded those slots, ignored the
  relocated rows of the next commit, and read them in the pause: 187 MB. Only the timing showed it, since the restore compares versions.
- The first request can meet a running commit, whose steps were not delayed. The rounds then seemed not to converge, and the stop committed 45 steps.
- A replacement at the same address tried to read its predecessor's pieces, and reported them as corrupt. The first commit
  after the join then rewrote their files, 10 s after it. This was hidden while a join waited for a repair that rewrote everything.
- A generation that began during a preload canceled it, which discarded all of its rows.
- A row that is stale because its segment was compacted made the loader read every older chunk of its range.
- Checking the location table without a sort was no faster: 38 ms against 36.

## Next

The 4.1 s are the commit (1.0), the new generation (0.2), the assignment (1.1), the permutation or the last load (0.7), and the first step (1.1).

1. Assign the slots during the last commit. The maps are known at its snapshot.
2. Give the managers' result to the location table, and index the first steps while rows are loaded. That needs a node in the
   step's graph that holds back replies and moves. Indexing is 0.7 s of the first step.
3. The joining host has rows in over 16 segments, so its next commit rewrites all of them: 1.5 GB beside the others' 0.8.
4. A spare loads nothing while the host that it replaces commits after SIGTERM. It would have to read stripes, not that host's link.

## Details of the implementation in 0.5.0

### Joining hosts

An agent that starts while the job has fewer than `--max-hosts` members joins it.

1. It loads its shards of the next plan from the last commit, while training continues.
2. The members commit, and it loads their files as they are written. Each step meanwhile waits up to 1 s, so
   that the next commit is smaller. This repeats until the uncommitted steps took under 0.75 s, or no longer shrink.
3. Training stops at one more commit, and the next generation starts from it.

A model whose rows cross a link in under 0.75 s skips step 2, unless its files need a repair.
Fault testing has the length of the pause.
