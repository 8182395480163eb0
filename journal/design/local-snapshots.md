# Local snapshots

## Problem

A host that restarts keeps its disk, yet the job replayed everything since the last commit. On 8 machines
with 2 GB each, a power loss cost 172 s and a killed coordinator 99 s, mostly in replay
([rate-under-faults.md](rate-under-faults.md)). A commit there costs 7 to 11 s of a full link, so it cannot be
frequent. Writing the same rows to the local disk costs 0.6 s.

## Design

A local snapshot is a commit's sweep without the stripes, the manifest and the head. When all disks return,
the hosts load the newest one that all have, compare the digest, and commit it before they train. That is
the path of a [commit on failure](commit-on-failure.md), so P1 and P5 hold to the letter, and nothing but a
commit is ever reported.

| Question | Options | Choice |
|---|---|---|
| Contents | All rows since the commit; or those since the previous snapshot | A chain, with the compaction of commits. It writes 0.4 to 0.8 GB per snapshot instead of up to 1.4, and needs up to three times the changed rows on disk instead of two |
| Agreement | A record at the coordinator; or none | None. Hosts offer their records when a generation begins. The step's flags show that all have finished the previous snapshot, so each keeps two |
| Its base | One head; or any commit of the same step and digest | The latter, so a commit that only records a plan does not invalidate it |
| The redundant commit | Send the files; or sweep the memory again | Sweep. A chain has replaced rows, which would cross the link, and the sweep overlaps the sending |
| While a commit is sent | No snapshot; or a hard link to its local copy | The link. Without it, a fault 8 s into a commit replayed 74 steps |
| A full or failing disk | End the generation; or lose the snapshot | Lose it. The sweep continues without a file, and the next one rewrites those rows |
| The planner's disk limit | Require the space; or use what commits leave | The latter. Requiring it would refuse jobs that ran before. A commit deletes the snapshots when space is short |
| An exited agent | Start without it and go back; or wait | Wait for half of the replay at stake, at most 10 s, and go back later too. Survivors then keep the rows that did not change since the snapshot |

Only the chosen options were built. A snapshot is taken after the replicas have been verified, so the
commit that follows a failure, which begins before that check, is not linked.

## Cost

`marketplace` with 28 million rows on 8 virtual machines of 2 cores, as in all runs below. One run without
commits alternated blocks of 40 steps with and without a snapshot of 0.6 GB, and each of 12 blocks was compared
with its two neighbors.

| Seconds per snapshot | |
|---|---|
| Paired blocks: mean and standard error, median | 0.58 ± 0.26, 0.44 |
| The scheduler's own estimate in that run: mean, range | 0.58, 0.13 to 1.0 |
| The 8 steps after a snapshot, against a median of 0.37 s | 0.40 to 0.47 each |

The scheduler spends 1.8% of the time on snapshots and pre-images together. With default settings it took one
snapshot in the first 197 quiet seconds, of 0.9 GB and 1.0 s, which is 0.5%. Pre-images were off for this job
by then. While they cost 1.1%, no snapshot fell between two commits. So **the first fault after a quiet
period gains little:** it replays up to 60 s or more. After any fault, snapshots are 10 to 37 s apart.
The cost was not measured in pairs on a fast link.

## Results

`python -m benchmarks.multihost.run_faults`, one run per row. Every commit has the reference's digest.

| Revision | Fault | Pause, s | Load on the slowest host, s | Steps replayed | Seconds lost |
|---|---|---|---|---|---|
| `7a2fd34`, no snapshots | Power, coordinator | | | | 172, 99 |
| `9780471`, snapshots alone | Power | 27 | 13.7 | 30 | 36 |
| | Coordinator, 8 s into a commit | 29 | 13.6 | 74 | 57 |
| `16509d1`, with the link | Power, 17 s into a commit | 31 | 13.2 | 107 | 68 |
| | Coordinator, 11 s into a commit | 27 | 11.7 | 61 | 36 |
| The same, a fault every minute | Power, twice | 25, 28 | 10.2, 14.0 | 9, 33 | 25, 39 |
| `ff3089b` with a [shorter commit interval](commit-interval.md#after-local-snapshots) | Power, 4 s after a commit | 14 | 5.3 | 46 | 13 |
| | Coordinator | 23 | 5.8 | 156 | 67 |

The job is about 10% faster after its first epoch than in the quiet period, so the last two losses are too low
by up to 15 s: the suspension of 20 s in that run appears to cost 14. The last revision also
[faults in a restarted host's memory](launch-time.md) while it starts.

A power loss that really drops unsynced writes hit one of 9 machines, and later all 9 at once. The job
resumed from the snapshots of steps 364 and 597 instead of the commits of steps 98 and 364.

The run with a fault every minute and a spare kept 41% of its quiet rate over 10 faults. Its two destroyed hosts
cost 95 and 73 s, and the other faults 2 to 39 s, so snapshots alone cannot reach 55% there.

Nine fault-injection jobs with a snapshot every 50 ms had 137 faults and no violation. About half of those faults were
power losses during a snapshot or its restore, and at least 27 recoveries loaded one.

## Commits instead of snapshots

One mechanism would remain if every snapshot's stripes were sent in the background, which is a [paced commit](commit-pacing.md#pacing-by-the-measured-cost)
at the snapshots' interval. `marketplace` with 4 million rows on 4 hosts of one worker at 1 Gbit/s, one run each, with equal digests:

| | Samples/s | Time lost to both | p99 over p50 | Mean replay of a restart; of a lost disk, s |
|---|---|---|---|---|
| Automatic commits and snapshots | 7,133 | 5.7% | 1.41 | 17; 33 |
| A commit every 20 s and no snapshot | 6,720 | 15% | 1.92 | 17; 17 |

A link that bounds the step has no idle time to use: a commit cost 3.4 s, and its bytes need 3.0. **Snapshots stay.** Where commits are
cheap, they are [under 20 s apart](commit-interval.md#the-changed-bytes), and the scheduler takes no snapshot.

## Wrong guesses

- **The link did not help in either fault that hit a commit.** Both loaded the snapshot before it. The link is
  made in other commits, so the probable cause is that a host's local copy was unfinished: it competes with
  the sending and the steps for two cores. The scheduler had also skipped the snapshot before each commit. It
  now counts the commit's cost as time without protection.
- A fault whose host returned during the recovery was not counted, because the last generation was no recovery.
  Snapshots then stayed 48 s apart, which caused the 156 steps above.
- A new coordinator did not recognize its restarted predecessor as a member, and waited for it while it was
  connected. A heartbeat now has the host index of the agent's snapshot.
- A hung snapshot prevented all commits without being a stall. It now counts as a running commit.

## What remains

A restart pauses for 7 to 10 s until the agent is ready, 3 to 6 s for the load, and about 7 to 11 s for the commit.
The restarted host's two cores are busy throughout. None of these is built:

| Idea | Computed gain |
|---|---|
| Survivors load the snapshot while they wait | Up to 3 s, and only if the restarted host is not the slowest |
| Put no stripes on the restarted host | It saves that host 0.8 cores, but the others receive 17% more |
| Resume before the commit is confirmed | None on a full link, where a commit costs training as much as it takes, and it breaks P5 |

## Details of the implementation in 0.5.0

### Local snapshots

If the same disks return after a restart, a power loss or a rollback, the hosts load the newest snapshot
that all of them have, compare its digest, and commit it. Training resumes when that commit is confirmed.
A host that kept its memory loads only the rows that changed since the snapshot. New hosts join
afterwards, unless the replay would cost less than that join.

| The job restores the last commit instead if | |
|---|---|
| A member is missing, is left out after repeated failures, or has another disk | A host whose agent has exited is awaited for up to 10 s, or half of the replay at stake. The job also goes back if it returns later, while that is predicted to pay |
| A file is missing, truncated or corrupt, or the digest differs | The host deletes its snapshots. If only the newest one is incomplete, the previous one is used |
| The release, the job's settings or a host's number of workers has changed | |
| A worker crashed, memory was corrupt, the job stalled, or storage failed twice | The snapshots are deleted |
| Three restores of the snapshot did not reach a commit | |

A host keeps two snapshots, which share their files and hold at most three times the rows that changed since
the commit. They use only space that commits do not need: a host skips a snapshot unless twice its size is
free, and deletes all of them if less than three times the size of a commit is free. The planner therefore
counts their space as available. A disk error loses the snapshots and does not pause training.
