# Several modules scheduled the copies of a commit

**Common cause.** Eight modules requested copies, each for a fixed set of receivers, and the last commit preceded the
protection of the reported one. A slow, lost or new host during a notice invalidated the attempt.

**Current rule.** One state machine plans all copies again after each change, and first makes the reported commit
readable. See [replication.md](../design/replication.md) and
[replication-simulator.md](../design/replication-simulator.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="blocked-coordinator-without-etcd-delays-copies"></a>

## Without etcd, a coordinator with a blocked disk delayed the copies beyond the notice

**Found by** an independent model-run test of the core. 0.4.0 loses the commit too.

**Symptom.** etcd was down, the coordinator's disk was frozen, and three other members of five got SIGTERM.
They were deleted 30 s later, and the reported commit was lost.

**Cause.** Timeouts added up. The hand-over began after 13 s, when the last commit and its recovery had failed, and
first called etcd. The coordinator then ended its term because of its disk, which canceled the hand-over, and
`PeerHandOver` waited for two more host timeouts.

**Fix.** The [copies beside an overdue commit](#slow-member-delays-hand-over) begin before those timeouts
end. They need neither etcd nor the coordinator's disk.

**Test.** `tests/checkpoint/test_early_copies.py`.

<a id="blocked-disk-delays-hand-over"></a>

## A receiver with a blocked disk stalled each hand-over for 25 s

**Found by** an independent model-run test of the core under faults.

**Symptom.** One of 7 hosts had a frozen disk. Three others got SIGTERM with 30 s of notice, which ended before the
three healthy hosts had the files.

**Cause.** Every connected agent was a receiver, and a round of copies waited for all of them. The blocked one failed only
at its stall timeout.

**Fix.** A heartbeat has the duration of the running write of the status file. Beyond two host timeouts, the running
hand-over abandons that receiver and gives its copies to the others, unless none is left. That also covers a disk that
blocks during the copies, or in the listing before them. A straggler that delays commits gets copies only in the second stage.

**Test.** The first three tests of `tests/checkpoint/test_hand_over_storage.py`.

**Notes.** A new attempt without that receiver was rejected: it cancels the others' copies, and busy disks could restart it
forever. A disk that blocks during a hand-over still costs 8 s.

<a id="early-hand-over-ignores-lost-receiver"></a>

## The early hand-over was not repeated after its receiver was lost

**Found by** an independent model-run test of the cluster's fixes.

**Symptom.** Three of four members got a notice of 30 s, and the fourth had a slow link. A spare copied the reported commit and
was then lost with its disk. Its replacement got no file, and the commit was lost with the leaving disks.

**Cause.** A successful attempt stayed current until the head or the leaving hosts changed.

**Fix.** `Attempt.holder_ids` has the receivers of the successful attempts and hedges. If one is no receiver any more,
the copies start again with the reported commit, and a later head waits for its own copies.

**Cost.** That restart cancels the unfinished copies of the later head, even if the lost agent had no piece.

**Test.** `test_early_hand_over_is_repeated_after_its_receiver_is_lost` in `tests/checkpoint/test_hedged_copies.py`.

<a id="early-hand-over-ignores-replacement"></a>

## A slow hand-over ignored an agent that joined during it

**Found by** an independent model-run test of the control plane.

**Symptom.** Three of four members got a notice of 30 s, and the fourth had a slow link. An agent that was ready after 9 s
got no file, and the reported commit was lost with the leaving disks. The early and the ordinary hand-over both did this.

**Cause.** A transfer has fixed receivers.

**Fix.** `HedgedCopies` lets another agent copy the missing pieces too, while the first transfer continues. If it finishes first,
the early hand-over goes on to the next commit, and the ordinary one starts again with all agents.

A restart at each join was rejected: it cancels the unfinished pieces, so flapping agents could prevent every copy. A hedge
sends no copy request to the other receivers, and causes a restart only if its own copies have made the commit readable.

**Cost.** Up to two more agents read from the leaving hosts. Each starts half a host timeout, plus the predicted transfer
of one host's rows, after the previous one.

**Tests.** `tests/checkpoint/test_hedged_copies.py`. Its first test replaces an expected failure that inspected a mock's arguments.

<a id="failed-hand-over-defers-repair"></a>

## After a failed hand-over, the repair waited for new steps

**Found by** a model's reading of the rules, and reproduced with a receiver whose disk was full for a moment.

**Symptom.** The remaining host trained, while only the leaving ones had the commit's files. They were not released, but
the repair could begin up to 30 s later, after their notice.

**Cause.** A failed hand-over is repeated only while the job cannot train, and every repair first waited for new steps.

**Fix.** A generation that follows a failed hand-over begins with its repair.

**Test.** `test_repair_precedes_the_first_step_after_a_failed_hand_over` in `tests/cluster/test_preemption.py`.

<a id="final-repair-waits-for-blocked-disk"></a>

## The repair after a signal to all hosts waited for a blocked disk

**Found by** a model's reading of the rules, and reproduced with in-process hosts.

**Symptom.** The copies that were planned for a member with a blocked disk went to no other member until they timed out.

**Cause.** Only the hand-over told its `PieceTransfer` about blocked disks.

**Fix.** `FinalRepair` does so too.

**Test.** `test_member_with_a_blocked_disk_does_not_delay_the_repair` in `tests/checkpoint/test_final_repair.py`.

<a id="hand-over-omits-pending-head"></a>

## A hand-over without etcd omitted the pending head

**Found by** an independent model-run test of the core under faults. 0.4.0 has the bug.

**Symptom.** etcd's disk stalled with a head update pending. Three of 6 hosts got SIGTERM and were deleted 45 s later.
etcd then applied the update, and the job waited forever for files that nobody had copied.

**Cause.** The proposed head came from the last generation, which was a later one that had blocked before its fence.
Also, the stalled etcd still renewed leases, so the coordinator took the failed reads for its own fault. It resigned after
16 s and canceled the copies, although nobody could be elected.

**Fix.** The coordinator keeps the proposed head until a later generation has fenced the update. When its reads fail, it
makes the agents read the store, and resigns only if one that has workers reports a success.

**Test.** `tests/cluster/test_stalled_store.py`.

**Notes.** Cost: a heartbeat field. A coordinator that is killed during an outage of etcd still has no successor, so hosts
that get SIGTERM afterwards copy nothing. They stay, and count as lost if their notice ends first.

<a id="hand-over-without-coordinator"></a>

## Without etcd and a coordinator, leaving hosts copied nothing

**Found by** an independent model-run test of the core under faults, by reading, and reproduced with real agents.

**Symptom.** etcd was down and the coordinator was killed. The hosts that then got SIGTERM stayed idle until their notice
ended, and the remaining disks could not restore the reported commit.

**Cause.** Only a coordinator requested copies, and only etcd elects one.

**Fix** (`PeerHandOver`). After two host timeouts without a coordinator, a leaving agent with last copies polls the agents that
it knows: the members of its last generation, and those that recent heartbeat replies have named. If none of them has a
coordinator, one leaving agent runs the hand-over that a coordinator runs without etcd. It deletes nothing and releases nobody.

- A request cancels a receiver's previous one, so all agents choose the same driver from the replies. It stops when a
  coordinator answers. Two drivers only make each other's attempts fail, and the next poll leaves one.
- The lost coordinator may have stored a head that no host knows. So the pieces of later commits are copied too.

**Tests.** `tests/cluster/test_hand_over_without_coordinator.py`.

**Costs and limits.** One more method, and up to 16 addresses of spares in each heartbeat reply. Each leaving agent calls every
agent that it knows, once a second, or less often above 100 hosts. An agent that starts during the outage knows no other. It
is a source and a receiver if it has its earlier address, but a signal to such agents alone starts no copy.

**Not built.** Copies by each leaving host on its own would cancel each other, and could not tell which receivers remain.

<a id="leaving-members-prevent-repair"></a>

## Leaving members prevent the repair in their last commit

**Fixed** by the [replication state machine](../design/replication.md). The text below describes 0.4.1.

**Found by** the checker of an independent model-run test under faults, in three of eight jobs at `685108a`. The code of 0.4.0 has the same refusal.

**Symptom.** A host was lost, and two of three members got SIGTERM before the next commit. That commit would not have survived
the loss of the remaining member and one leaving member. None of the jobs lost a commit.

**Cause.** A leaving host refuses copies, also those of `checkpoint/repair.py`, so too few hosts can take the lost pieces.

**Attempt, not merged.** With `includes_leaving=True` in that repair, the test passes. But the last commit then spends part of the
notice on copies to disks that are about to be deleted, and [slow copies](#slow-outbound-link-delays-copies) already lose
commits there. There was no time to measure that under faults.

**Test.** The expected failure in `tests/checkpoint/test_repair.py`.

<a id="leaving-members-refuse-repair"></a>

## After a signal to all hosts, the last commit lacked the repair of an earlier loss

**Found by** reading the hand-over, and reproduced with in-process hosts.

**Symptom.** One of 5 hosts was lost, and the other four got SIGTERM before the next commit. Their disks did not tolerate two losses.

**Cause.** A leaving agent refuses copies, also those of a commit's repair.

**Fix.** If all connected agents are leaving and the last commit is not redundant, its members copy the missing pieces by
name before the outcome is published, also while they wait for the lost host. An agent without a signal cancels that, since the hand-over needs the links.

**Test.** `tests/checkpoint/test_final_repair.py` and `tests/cluster/test_exit_repair.py`. They replace an expected failure that demanded the repair inside the commit.

**Notes.** Accepting the copies inside the commit was rejected: a repair can outlast the notice, and would delay both the
last steps and a hand-over. My first version needed the coordinator's own last generation. The test on real agents failed: signals arrive
milliseconds apart, so the coordinator often resigns first. Cost: such agents exit later, by the time of the repair.

<a id="slow-copies-withhold-last-commit"></a>

## Slow copies withhold the last commit (open)

**Found by** an independent model-run test of the control plane.

**Symptom.** Three of four members got a notice of 30 s, and the fourth had a slow link. The last commit was written after 7 to 14 s,
but not published. Its steps were replayed although all disks were kept. No reported commit was lost.

**Cause.** The head waits for [the early copies](#slow-member-delays-hand-over) without a timeout.

**Not fixed,** unless [another agent joins](#early-hand-over-ignores-replacement). A published head replaces its predecessor,
and usually needs most of that commit's files besides its own. The agents know neither the length of the notice nor whether the disks are kept.

| Option | Why it was rejected |
|---|---|
| A timeout | For each value, a notice can end after the copies of the reported commit and before those of the next. [That lost the model](#withheld-head-published-after-notice) in a real run |
| Publish while the reported commit has no complete copy | The same loss, since that copy may still finish within the notice |
| Store a tentative head, which a restore uses only if it is complete | Not built. It changes the commit point and the format |

**Test.** The expected failure `test_endless_copy_does_not_withhold_the_last_commit` in `tests/cluster/test_early_hand_over.py`.

<a id="slow-member-delays-hand-over"></a>

## One slow member delayed the hand-over beyond the notice

**Found by** an independent model-run test of the core. 0.4.0 has it too.

**Symptom.** The link of one of four members lost 30% of its packets, or fell from 100 to 5 Mbit/s. The other
three got SIGTERM, and were deleted 30 s later. A healthy spare had copied nothing, so the reported commit was lost.

**Cause.** The copies began only after the last commit, which has no time limit while it advances. They then
waited for the slow host, because the detection of stragglers had not yet reported it.

**Fix.** `EarlyHandOver` copies the reported commit once the last one is overdue, while the generation continues.
A later commit would delete those copies, so its head is published only after its files have been copied too.
In the first stage, `PieceTransfer` stops waiting for a receiver once the finished ones could have made all copies.

A time limit on the last commit was rejected: whenever the prediction is too low, it discards finished steps.

**Cost.** An overdue commit shares its links with the copies, and is reported later. If the notice ends in
that time, the job resumes from the previous commit. A coordinator that is elected meanwhile starts again, and keeps
the complete pieces.

**Tests.** `tests/cluster/test_early_hand_over.py`, and
`test_fast_receiver_replaces_a_slow_one_that_was_not_reported` in `tests/checkpoint/test_hand_over_storage.py`.

<a id="slow-outbound-link-delays-copies"></a>

## The last commit of the only receiver delays its copies

**Fixed** by the [replication state machine](../design/replication.md). The text below describes 0.4.1.

**Found by** an independent model-run test of the control plane.

**Symptom.** The outbound link of one of four members fell from 100 to 5 Mbit/s, the spare's disk was frozen, and the other
three members got a notice of 30 s. The reported commit was lost with their disks in four of four runs.

**Cause.** The spare is correctly left out, so the slow member must copy 59 MB, from 12 s after the signal. Its part of the last commit
keeps its outbound queue full, which delays each request and acknowledgment by 0.8 s. It reads one block of a piece per round trip.

**Not fixed.**

| Option | Result |
|---|---|
| Read up to three blocks of a piece at a time | Built and removed: both of two runs still lost the commit. Concurrent reads took 3 to 7 s, probably for the slow start of new connections |
| End the last commit, which empties the queue | Not built. Whenever the predicted time is too low, it [discards finished steps](#slow-member-delays-hand-over) |

**Test.** `test_last_commit_does_not_occupy_the_link_of_the_only_receiver` in `tests/cluster/test_early_hand_over.py`
is an expected failure. It shows only the decision to continue that commit, not the delay on a link.

<a id="stalled-stop-blocks-hand-over"></a>

## A stalled stop blocked the hand-over and the last commit

**Found by** an independent model-run test of the core.

**Symptom.** The members with the commit's files got SIGTERM while another member's disk was frozen, or while the input
stalled. Their notice ended without a hand-over to the healthy spare, so a reported commit was lost. `stop` during an input
stall did not commit the finished steps.

**Cause.** Members agree on a stop within a step, and the hand-over follows that stop's commit. Only the progress timeout
ended the wait.

**Fix.** If all members have waited for samples for a host timeout, a stop or a signal pauses the generation, and the recovery
commits the finished steps. After any stall of two host timeouts, it is paused if leaving hosts endanger the commit and a
remaining host can write.

**Tests.** `tests/cluster/test_stalled_stop.py`. With `fsfreeze` and default timeouts, the hand-over ended 12.6 s after the signal.

**Costs.** The second rule may discard uncommitted steps, and both pauses are logged as faults. One attempt to commit those
steps still precedes the hand-over, and can stall for another two host timeouts. If a running generation's last commit is overdue, the
[copies now run beside it](#slow-member-delays-hand-over).

<a id="withheld-head-published-after-notice"></a>

## The end of the notice published a head without copies

**Found by** reading `EarlyHandOver`, after an independent model-run test of the control plane had listed a second fault as untested.

**Symptom.** A spare had copied the reported commit and was copying the last one when the three leaving hosts were killed.
The remaining coordinator then published the last commit, which could not be restored. Both of two runs showed it.

**Cause.** A failed copy released the head at once, so that a full disk would not delay it. So did the absence of leaving hosts.

**Fix.** After a failed copy, the head waits until every member has sent a later heartbeat. It also stays withheld while a member is
silent. The loss of that member ends the generation, and the reported commit remains the head.

**Cost.** A failed copy delays the commit by a quarter of the host timeout.

**Tests.** The last two in `tests/checkpoint/test_early_copies.py`.
