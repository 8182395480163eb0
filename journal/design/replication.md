# One replication state machine

## Problem

In 0.4.1, eight modules requested copies of commit files, although a request cancels its receiver's previous one. The
control loop could replace its pure decision in five places, and two of those modules acted without a decision. All four
known ways to lose data were in that code. Each fix had added a module: the [hand-over](hand-over.md), an early
hand-over, hedged copies, an early and a final [repair](piece-repair.md), and a wait for absent holders.

The order was wrong too. With 5 of 10 hosts leaving, 0.31 GB of changed rows per host, 100 Mbit/s and 30 s of notice,
the model was lost. The notice went to a commit that could not finish, and the reported one needed 1.5 s of the links.

## Design

`replication/` is a pure function, `apply_event(state, event, now)`. The docstring of `replication/machine.py` has its
events, commands and invariants. `cluster/coordinator/replicator.py` executes the commands.

It is level-triggered. After each change it lists its goals in the order of their priority, and plans one round of
requests for the first that the inventories do not satisfy. No attempt is therefore restarted or superseded: a further
signal, a lost receiver and a corrupt piece only change the next plan. A hedge is a round that begins while overdue
requests continue. An agent runs the same machine, in which no host becomes removable, for the
[receivers that no common coordinator hears](../bugs/hand-over-needs-one-coordinator.md).

| Question | Options | Choice |
|---|---|---|
| The last commit during the copies of the reported one | Share the links, as 0.4.1 did once it was overdue: lost the commit in four of four runs with a [slow outbound link](../bugs/competing-copy-requests.md#slow-outbound-link-delays-copies). End it: replays steps that a longer notice saves. Suspend it | Suspend it. The members still write their full copies. The suspension is a lease in the heartbeat response, so it ends with its coordinator |
| A timeout for the pending head | Publish after it: the reported commit then depends on disks that are about to be deleted. None | None while copies advance. After three failed plans the generation ends, and its steps are replayed |
| A full disk on the only receiver | 0.4.1 published the head, even if that replaced a protected commit | Publish only if the inventories show that the stored commit is unprotected too |
| Checksums before the commit point | Reads all committed rows once more within the notice | Only before the release. New pieces were hashed as they were written, and a corrupt old one affects both commits |
| The repair in a commit with leaving members | Refuse it: [the commit lacks its tolerance](../bugs/competing-copy-requests.md#leaving-members-prevent-repair). After the pending head's copies: the manifest would not list the repaired pieces. Before the manifest | Before the manifest. It can cost a replay but no reported step, since priority 1 precedes it |
| Suspending a copy of lower priority | Resumable partial pieces, or cancellation | Cancellation. A receiver loses at most its 8 unfinished pieces |
| The thread | Its own, or that of the control loop | The control loop's, so a decision never sees an older replication state than its observation. Each commit point waits for one pass |
| The start of the proof | Automatic, or by a decision | The `Decommission` decision. Its fence would end a generation that is committing the steps of a fault |

The machine decides deletions indirectly. A host deletes only after the confirmation of a head, and not up to the
sequence that a request has told it to retain. A piece counts only if it was listed after that request.

## Slow and failed hosts during a notice

The [simulator](replication-simulator.md) found notices that ended before copies which faster hosts could have made. A
hedge replaced only receivers, one at a time, and never one that had failed. Now no choice of a host is final while
urgent copies run: a slow copy is suspended, and an error expires after the time after which a copy is hedged.

| Question | Options | Choice |
|---|---|---|
| Who detects a slow copy | The coordinator, by a timeout: it sees no bytes, so it would also cancel one receiver that needs N transfer times at its full rate. A second request beside the first: halves the rate if the receiver is the limit. The receiver | The receiver, once it is 1 s behind a quarter of the predicted rate. Earlier fast pieces give no credit |
| The unfinished pieces | Discard them, which needs a limit on the attempts. Keep them | Keep them for 30 s. A later request resumes them, and the plan prefers them |
| Which end is slow | Neither can tell | The next plan avoids both. Another receiver lacks the unfinished pieces, so it changes at most three times in a row |
| Finding a fast source | One substitute per attempt: 7 slow sources take 9 s. All pieces of all sources: up to 2.5 times the bytes on a slow receiver. One piece of each untried source | The last. One attempt tests 8 sources |
| All sources were slow | Stay. Try them again | Again after 2 s, with exponential backoff, since a paused host may have resumed |
| A further source connects | Stay. Plan again | Plan again, which costs no received byte |
| The link's rate before any generation has measured it | Suspend nothing, or assume one | 100 Mbit/s |
| All three attempts of a commit have failed | Wait for the end of the generation, or retry | Retry every half host timeout, unless the last commit needs the links for its repair |

The first version discarded the unfinished pieces and therefore stopped after three attempts, even with a slow source. Of 3,000
schedules with `--slow-notices`, 16 failed with it. Changing only the source left a schedule with three slow receivers failing.
Counting the slow copies per source moved a receiver from three stripes to a full copy of 1.7 times the bytes. Without the preference for
unfinished pieces, three receivers of three slow sources took turns and finished nothing in 39 s. Suspending the last commit
only in the first attempt let one lost reply return the links to it.

The price is paid by a receiver that is itself slow: each retry takes a second of its link for pieces that it will not finish.

## Resignation

A leaving coordinator counted cut-off hosts to guess whether one could succeed it. If none could, the leaving hosts
[elected each other in turn](../bugs/majority-as-coordinator.md#leaving-coordinators-repeat-hand-over). An agent that cannot reach the coordinator
now runs the election's reachability check, and stores the result under its lease. The coordinator resigns only to such
a candidate, or to a connected agent with workers and no signal.

## Measurements

Real agents and etcd in network namespaces, on 5 cores of a shared machine, one run each. The notice is 30 s.

| Case | 0.4.1 | State machine |
|---|---|---|
| 5 of 10 hosts leave, 0.31 GB per host, 100 Mbit/s | The model is lost | Resumes from the reported step, 36 s after the signal |
| 3 of 4 hosts leave, and the fourth sends 5 Mbit/s and receives 100; a reported commit of 53 MB | The model is lost | Resumes from the reported step, 37 s after the signal |

Planning blocks the control loop. With half of the hosts leaving, 5 files of 24 pieces per host and simulated replies,
a whole decommission took 0.09 s of CPU time for 24 hosts. For 1,008 it took 10 s, and at most 3.5 s in one pass, during
which heartbeats get the previous response. A pass without leaving hosts took 0.08 and 6 ms. Each plan indexes all
pieces again; keeping that index between passes was not tried.

## Wrong guesses

- The [first design](hand-over.md#order) put the last commit first, because it replaces most of the copied files. That
  holds only if it finishes.
- Every goal first waited for the inventories of all connected hosts. The repair during the wait for an unreachable
  member then never began: that member counts as connected until the wait ends.
- "The copies of the stored commit have failed" did not imply that it was unprotected. A coordinator that could reach
  no inventory published the pending head. That now requires the inventory of every remaining host.
