# Repairing only the lost pieces

## Problem

On ten hosts or fewer every file has a piece on every host. One lost host degraded all files, and the
next commit rewrote all rows. A destroyed host cost 104 s on 8 machines: 15 s of waiting, 12 s for the
restore, 2 s for the first step, 44 s of replay and 14 s for that commit. The rest was one periodic commit
and the lower rate of 7 hosts.

## Options

These figures are for one parity stripe. [commit-redundancy.md](commit-redundancy.md#tolerance-and-repair) has the current planner.

A file has a full copy on its writer, `k` data stripes and a parity stripe, on `k + 2` hosts. After a loss
there is one host too few for that layout. Bytes are per byte of the file, whose rows may be half replaced.

| Option | Bytes for a lost stripe, `k` = 6 | Outcome |
|---|---|---|
| Rewrite the live rows | 1.2 times the live part | Kept where it sends less, and for corrupt files |
| Rebuild each piece on a spare | 0.17 | Rejected on paper. One link receives all that the lost host stored, which takes longer than the rewrite |
| Stripe the lost stripe over the survivors | 0.2 | Not built. It needs nested stripes in the format, in the reader and in the next repair |
| **Rebuild the stripe on the writer, and copy it to two hosts** | 0.33 | Chosen. Readers already find pieces by name, and the hand-over already copies them |

Two copies suffice because only the pairs that include the writer matter, and the second host of a pair
has at most one of them. If the full copy is lost, the hosts copy each other's stripes. The planner does not
know these patterns. It goes through all pairs of hosts and adds what each lacks, so it also handles later
losses. Preferring the stripe with the fewest holders lowered a lost full copy from 1.5 to 1.0 bytes.

What the planner gives for one lost host, in bytes per byte of one host's files:

| Hosts before | 4 | 5 | 6 | 8 | 10 | 16 | 64 |
|---|---|---|---|---|---|---|---|
| The busiest receiver | 1.5 | 1.0 | 0.75 | 0.5 | 0.5 | 0.25 | 0.13 |
| A rewrite, per live byte | 2 | 1.5 | 1.33 | 1.2 | 1.14 | 1.13 | 1.13 |

The coordinator chooses per file. Hosts cannot: several have rows in one file, and if only some rewrote
theirs, both costs would be paid. A copy counts only when its receiver lists it. The commit waits for the
copies, so a reported commit is redundant, as before.

## Measurements

`marketplace` with 28 million rows on 8 machines of 2 cores, `run_faults --faults destroy`. One run per row,
on the same machines. The repair's cost is the time lost during its commit, at the rate around it. That
commit also saves 20 to 30 s of steps. All 28 distinct commits have the reference's digest.

| Repair | Files at step | First step after | Repair's cost | Redundant after | Replayed steps | Lost |
|---|---|---|---|---|---|---|
| Rewrite | 512 | 25.3 s | 13 s | 73 s | 256 | 133 s |
| Copies, in the commit | 519 | 26.2 s | 11 s | 85 s | 261 | 131 s |
| **Copies, from 2.4 s of silence** | 517 | 28.4 s | 7 s | 68 s | 133 | 87 s |
| The same | 137 | 25.1 s | None | 23 s | 375 | 186 s |
| With a spare: rewrite | 591 | 19.3 s | 14 s | 74 s | 113 | 66 s |
| With a spare: copies from 2.4 s | 513 | 32.7 s | 6 s | 70 s | 172 | 106 s |

The losses differ mostly by the replay, which depends on the moment of the fault. They are over 115 s after
it, except 93 s in the third row and 130 s in the fourth.

- **Copies alone gain almost nothing in this job.** Its files hold many replaced rows, and the commit
  writes the changed rows anyway. The gain should be larger where most rows are cold, and on more than ten
  hosts. Neither was measured.
- **The gain comes from the idle links.** The job waits 15 s for an unreachable host. That sufficed for the
  files of step 137. Those of step 517 took longer, and the rest slowed the restore by about 2 s.
- **Wrong guess:** that a spare's preload could share the links. It did not finish within the wait, and the
  pause grew by 13 s. With a spare, the copies now wait for the commit. That combination was not measured.
- The copies added 1.7 to 1.9 GB to 5.2 GB per disk. A receiver with a full disk is left out.
- A spare gets no full copy of its predecessor's files, so its rollbacks read them from other hosts until
  they are compacted. Rewriting them would load its link for as long as rewriting all rows.

A leaving host's hand-over is unchanged. It copied only missing pieces already, and the repair after it now
uses copies too.

## The rest of a destroyed host's cost

**The goal of 65 s is missed.** The pause takes 25 to 28 s and the repair up to 7 s. The replay took 45
to 145 s, and is on average half a commit interval plus 15 s for the confirmation. It would have to be under
30 s. A commit costs 7 to 9 s here, so that needs a fifth of the quiet rate.

The restore took 7 to 10 s instead of 12. It now decodes each row once, newest first, and only the rows that
the host needs. By itself that saved 12% and 18% of the CPU time of a rollback of 500,000 rows in two pairs
of runs, and nothing in a full restore. Other revisions and machines account for the rest, so
the 12 s are no baseline for it. In a profile of one survivor, a quarter of the samples were in reads from the disk, 9% in page faults, and 12% in
decoding and hashing.

## A repair that fails

The [simulator](replication-simulator.md) found that a corrupt piece, a blocked disk, a broken link or lost replies fail the
copies, and that the commit was then reported below its tolerance: in 46 of 1.1 million schedules. The rule is now that no
manifest is written with a degraded file.

| Option | Outcome |
|---|---|
| Rewrite the rows within the same commit | Impossible: training has changed them since the snapshot |
| Repair before the snapshot | A piece can still be found corrupt afterwards, so it needs one of the others too |
| Store the head, but report only its successor | Every restore reports the stored head, so the head would need a mark that `stop`, `status` and `export` respect |
| Reject the commit within the generation | The last commit has no later snapshot, and adoption derives the number of snapshots from the sequences |
| **Fail the commit** | Chosen. The [commit on failure](commit-on-failure.md) saves the finished steps, for the pause of one recovery |

The coordinator remembers the head whose repair failed, and the next generation rewrites all of its degraded files. A
successor tries the copies once more. A generation whose members still have their rows no longer requires the head's segments
to be readable, since the failure could otherwise discard a model that only memory has.

New files had a gap of the same kind: a writer accepted three working disks even if its group tolerates three losses or more.

## A shorter repair

The first commit after a recovery waited 20 to 35 s for its repair, on a disk that three clusters shared. A quarter-size model at 2.5 Gbit/s on a busy machine
needed 10.7 s: 3.8 s until the repair began, 3.2 s for the rebuilds and 3.6 s for the copies, of which the spare's link needs 1.4 and 2.2.

| Change | Its own gain |
|---|---|
| The copies begin with the first step, for the segments that the commit will not rewrite. They used to wait for its delay and its files | Those 3.8 s, by calculation. The restored head regains its tolerance that much sooner |
| A large piece has up to 4 reads in flight, and a rebuild reads one block ahead. A notice's copies keep one, which their rate monitor assumes | With the next row, 9.3 and 10.7 s instead of 10.9 in single runs, so **no gain is shown**. A tmpfs has no latency to hide |
| Stripes are assembled in pooled buffers | CPU seconds per GB with 2 and 5 data stripes: 0.70 and 0.99 to 0.28 and 0.34 with decoding, 0.44 and 0.56 to 0.15 and 0.12 without. None with 16 |
| A commit also waits for the rebuilds that began during the wait for the host. Its request had canceled them | The test counts them; not timed |

At 2 GB per host the first commit now follows after 13 to 15 s with a spare, against 14 to 23 s in 0.4.1 and a link bound of 6.7 s. Without a spare it takes 14 to 23 s, against
12 to 48 s. Training shares the links and the two cores. The simulator passed 4,000 seeds with these changes.

| Rejected on paper | Reason |
|---|---|
| Commit new steps before the old files are repaired | The commit would be reported below its tolerance, since it references those files |
| Repair every degraded file during training | Where most rows change, the commit rewrites them anyway |
| Take the commit's snapshot when the repair ends | The next commit follows after 5 steps, so it gains about 3 s. It would also allow local snapshots during a long repair, which remains open |

No small change allows those local snapshots. `RowTracker` has one unconfirmed snapshot, which it identifies as the previous row version, and the waiting commit is that one.
A second would also be based on the head that the commit is about to replace, and `is_commit_running` would need a third state in the hosts' agreement on each step.

A failure of these copies now ends the generation before the first commit, even if that commit would have retired the segment.

## A broken link

A link that no step uses could break unnoticed, and a commit then waited 120 s. After 2 s without progress,
the writer now pings the receiver directly, through another host, and directly again. Only a host that
answers the second ping alone is left out, for 10 minutes. A suspended host answers none, and is awaited.
The 7 s in the docs are the sum of those timeouts. The test uses a client that drops calls; no run on separate
machines had such a link.

## Next

1. Use the wait for the restore: the survivors write a local snapshot and roll back at the host timeout,
   and return to that snapshot if the host comes back. It would save up to 11 s.
2. Let a spare preload while a new coordinator waits for its predecessor. In one run that spare loaded for 13 s
   after the wait.
3. Resume an interrupted copy. The pieces of one receiver finish together, so a canceled request loses all.

## Details of the implementation in 0.5.0

### Compaction, repair and deletion

A segment is the file that one host wrote in one commit. A commit *retires* an old segment by also
writing, from memory, the rows for which that segment is still the newest. A host retires

- the emptiest segments, while its replaced rows would take more space than its current rows;
- the smallest segments, when it has 16;
- every segment that it knows to have a corrupt piece, or whose lost pieces would cost more to copy.

Otherwise pieces are added until the file has the tolerance of the current members. A file that still has it is left alone,
whichever hosts join or leave. An added piece has the name of the original, and readers find it in the hosts' listings.

| Lost piece | Repair | Bytes sent per byte of the file |
|---|---|---|
| A stripe | The writer computes it from its full copy. A host without a piece of the file copies it, or else `t` hosts do | `1 / k` or `t / k` |
| The full copy | A host decodes it from `k` stripes. If that host has a stripe too, `t` others copy the stripe | 1 or `1 + t / k` |

The copies begin while the job waits for an unreachable host, or else with the first step, and the next
commit completes them before its manifest is written. If they fail, that commit is discarded. The hosts then
commit their last finished step at once, and rewrite the rows of those files from memory.

Lost redundancy brings the next commit forward. Training first runs for three times the
cost of a commit, at most 30 s, so that the repair also saves new steps.
A new plan over intact files is committed at once, without rewriting rows.

Between commits a host's segments therefore hold at most twice its stored rows, and three times
while a commit is written. The last commits before a join may leave
20 segments. A segment loses redundancy when a piece is missing, corrupt or on a host
that is no longer a member. Each host checks the sizes of its pieces every second, and their
checksums after it starts and then every 10 minutes, reading at most 64 MiB/s.

A host deletes only files that the confirmed head makes obsolete, the unfinished commit of an
earlier generation, and interrupted copies. It leaves other files in its directory alone.
