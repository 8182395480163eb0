# Commit chains of different runs were merged

**Common cause.** Agents began a job whenever etcd was empty, and later inferred which chain of commits the user meant.
Each comparison and each archive of the other chain had a case that lost or replaced a commit.

**Current rule.** A run is created once, heads record their ancestry, and disks of another run are refused unchanged.
See [commit-histories.md](../design/commit-histories.md) and [run-fencing.md](../design/run-fencing.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="early-hand-over-skips-spare-of-other-run"></a>

## The early hand-over skipped a spare with another run's files

**Found by** an independent model-run test of the control plane.

**Symptom.** While the last commit was overdue, a spare with a longer run of the same job ID got no copy.

**Cause.** Only the ordinary hand-over made receivers archive other histories.

**Fix.** The early hand-over and each hedge call `separate_histories` too.

**Test.** `test_spare_archives_another_job_for_an_early_hand_over` in `tests/checkpoint/test_receiver_histories.py`.

<a id="etcd-loss-deletes-commit-of-absent-hosts"></a>

## Hosts that returned to an emptied etcd deleted their commit

Found by an independent model-run test of the recovery.

**Symptom.** New hosts had started at step 0 and made more commits than the old ones. All restarted at step 26, and
the files of the reported step 316 were deleted.

**Cause.** Heads were ordered by sequence alone. Old disks that started first had the same effect: they continued an
old commit, and their sequence passed that of the latest one.

**Fix.** [Histories](../design/commit-histories.md).

**Tests.** `test_returning_host_keeps_its_steps_against_a_run_with_more_commits`, which covers both variants, and
`tests/checkpoint/test_histories.py`.

<a id="hand-over-archives-needed-pieces"></a>

## A hand-over archived pieces that a longer history needed

**Found by** a model's reading of the [receivers' histories](#hand-over-protects-other-history), and reproduced with agents.

**Symptom.** A history of five hosts had lost two. The job began a second one while two more were absent, and its hosts left.
The fifth host was the only spare, and archived its part. When the two returned, the longer history could not be restored.

**Cause.** No agent read its archives, and the hand-over cannot know whether absent hosts will return.

**Fix.** An inventory also lists the archived pieces, whose names are unique across histories, and reads fall back to the archives.
At the start of a generation, a host hard-links the pieces that the head references into `commits`. Archived heads
are never candidates, and archived names prove no later commit, so an archive alone changes no choice of history.

**Rejected.** Refusing to archive would lose the only restorable commit if the absent hosts never return.

**Cost.** A field in `Inventory` and in `GenerationStart`, and a listing of the archives per inventory.

**Tests.** `tests/checkpoint/test_archived_pieces.py` and `tests/cluster/test_archived_history.py`.

<a id="hand-over-ignores-archives-of-receivers"></a>

## A hand-over ignores the archived pieces of its receivers (open)

**Found by** an independent model-run test of [archived pieces](#hand-over-archives-needed-pieces).

**Symptom.** The commit of a leaving host needs pieces in a remaining host's archive. The leaving host is not released, and `status`
says "pieces are corrupt". None is: its pieces have been copied, and the job resumes from that commit once it has enough hosts.

**Cause.** `CommitCoordinator` counts all archived pieces, and `PieceTransfer` only those of leaving hosts.

**Tried.** The [fix for leaving hosts](#leaving-host-drops-archived-pieces) leaves this case failing. It was not extended to
receivers, because that would release a host for pieces that `PieceCopier.has_pieces` and the repair do not count.
The receiver must first link them into `commits`, for which a hand-over has no request.

**Test.** `test_hand_over_counts_the_archived_pieces_of_a_receiver` in `tests/checkpoint/test_archived_pieces.py` is expected to fail.

<a id="hand-over-protects-other-history"></a>

## A hand-over protected the commit of another history

**Found by** a model's reading of the hand-over, and then reproduced with in-process hosts.

**Symptom.** A spare that had been in no generation had more steps of another run with the same job ID. The
hand-over succeeded without a copy, so the members could exit with the only pieces of their reported commit.

**Cause.** The hand-over took the head with the most steps among all inventories. Only the start of a
generation excluded the histories of other jobs.

**Fix.** `select_protected_head` stays within one history: that of the stored head or of a leaving host. The
hand-over also fails while a leaving host has a second history that is longer or is the job's, after it has
copied the first. A transfer copies no piece of another history, and no history's files are deleted.

That left a spare with a longer history unable to take copies, so the leaving hosts waited until their notice
ended. `receiver_histories.py` now runs first:

| The spare's longer history | Action |
|---|---|
| Has another origin, by the heads' hashes or, for 0.4.0, by both manifests | It is archived. The coordinator's own settings play no part, since they may be wrong |
| May be this job's, and the connected hosts can restore it | It stays, and has all steps of the leaving hosts |
| May be this job's, is incomplete, and no other receiver exists | One spare archives its part, and keeps the reported step as a lower bound until it restarts |

Histories that 0.4.0 began all have the empty ID. A head with a later sequence is taken for another history if
it is older than the job's head or has another origin, and is archived likewise or omitted from the transfer.
One with fewer steps is archived even if it is complete. At first it blocked the hand-over, which 56 in-process
combinations of sequence, step, age and origin showed (`tests/checkpoint/test_histories_without_id.py`).

**Test.** `tests/checkpoint/test_hand_over_histories.py` and `tests/checkpoint/test_receiver_histories.py`.

**Costs and limits.**

- One more method between hosts. In the last row the longer history has lost a host, until its files are moved back.
  If it had lost two before, the job then waits for that move. Refusing instead would lose the leaving hosts' commit.
- Without a head in etcd, a history that is more recent than that of the leaving hosts may be the job's, so it stays.
- Of two histories on leaving hosts, only one is copied: the job's, or the longer one if their origins are equal.
- A history of 0.4.0 with a later sequence and time still counts as a successor if its manifest is unreachable.

**Wrong guesses.** Pieces of two histories cannot be mistaken for each other, because their names have a random
part. The early repair chooses its head like the old hand-over, but it asks only members and releases no host,
so it is unchanged.

<a id="higher-sequence-at-commit-url"></a>

## Setting `commit.url` took a job back to another run's step

Found by an independent model-run test of the commits.

**Symptom.** Two `train` runs with the ID `local` got the same URL. The one at step 600 resumed at the other's step 60.

**Cause.** The other run had made more commits, and heads were ordered by sequence alone.

**Fix.** A URL with another [history](../design/commit-histories.md) under the job's ID is refused with status 2.

**Tests.** `test_url_of_another_run_with_the_same_id_is_refused`, `test_url_with_another_history_is_refused`.

<a id="leaving-host-drops-archived-pieces"></a>

## A leaving host was released with archived pieces that a longer history needed

**Found by** an independent model-run test of [archived pieces](#hand-over-archives-needed-pieces).

**Symptom.** A spare had archived its part of step 422 to take step 20 of another history. A second host of step 422 returned, so
the two could restore it. The spare got a signal and exited after 1 s. Without its disk, step 422 was lost.

**Cause.** `select_incomplete_history` ignored the archives of hosts with another head, so the second host archived its part too.
`PieceTransfer` copied no archived piece.

**Fix.** Both count archived pieces. A hand-over first completes a longer history that needs the archives of leaving hosts, on
the remaining hosts with its head. If that fails, it releases no host.

**Cost.** These copies precede those of the shorter history, which then needs another receiver. Hosts without archives are unaffected.

**Open.** An archive is not copied if the connected hosts cannot restore its history, or none has its head. Two remedies were
considered, and neither was implemented. Holding every host with an archive would block it forever, since archives are never deleted. Copies
in a receiver's `commits` would look like a later commit of its own history, so they need a new request that writes into an archive.

**Tests.** `tests/checkpoint/test_archived_pieces.py`: `test_leaving_host_hands_over_required_archived_pieces` and the three after it.
`test_archived_pieces_are_handed_over_before_their_history_is_restorable` is expected to fail.

<a id="lowered-step-count-hides-successor"></a>

## A lowered step count made the job's own history look like another job's

**Found by** a model's reading of the check for unrelated histories, and then reproduced with in-process hosts.

**Symptom.** A history of 0.4.0 has no ID. With a restored etcd and `training.max_steps` between the stored
head and the latest one, the hosts of the latest were marked as unrelated. With a stale disk that has the stored
head, the next generation would have archived their files.

**Cause.** The check asked whether this host's settings can resume the head, which wrong settings cannot.

**Fix.** Without IDs, a more recent head is unrelated only if the two commits themselves differ in origin.
Otherwise it is selected, and the usual check of a resume refuses the settings.

**Test.** `test_lowered_step_count_does_not_make_a_successor_another_job` in
`tests/checkpoint/test_receiver_histories.py`.

**Notes.** If the stored head's manifest is gone, a more recent history of another job of 0.4.0 refuses the job too.

<a id="other-run-at-url-counts-as-successor"></a>

## Another run at `commit.url` counted as a successor

**Found by** reading, during [the fix for upgraded jobs](#upgraded-job-replaces-another-at-url).

**Symptom.** Two runs that 0.4.0 began had one job ID and one URL. If a manifest was missing, one continued the other and deleted
its files. Hosts that left before the refusal took the other run's commit for their own, and copied nothing.

**Cause.** Only manifests had the start time, and a missing one counted as deleted by a successor. Only generations
compared it. `is_head_at_url` did not even compare history IDs.

**Fix.** A head has the start time too. If it is only in a missing manifest, the job waits, except for a head that was committed to a URL and
is at most one commit ahead of this one: there a successor does delete it. Such a head is refused if its time is over an hour
outside the other run's. Leaving hosts and stopped jobs use `read_related_shared_head`. A disk with a shorter run is archived, not emptied.

**Cost.** A field in the head. A job whose only records are 0.4.0's from before its move to a URL, without their manifest, waits until they are removed,
[unless only the metadata store has them](#upgraded-job-waits-at-complete-url).

**Limit.** A head that 0.4.0 committed to another URL, whose manifest no host has, and whose time is within the other run's, counts as
that run's predecessor. No fix is possible: an etcd backup of that run has a head with the same fields, and must resume.
The commit stays at its own URL. On the hosts' disks, such a head with fewer steps is likewise a stale spare's.

**Tests.** `tests/checkpoint/test_other_run_at_url.py`, and `test_lost_manifest_does_not_merge_two_runs` in
`tests/cluster/test_runs_without_history_id.py`. The limit has an expected failure in `tests/checkpoint/test_histories_without_id.py`.

<a id="returning-spares-lose-longer-history"></a>

## Hosts of the longer history were ignored as spares, and released

**Found by** an independent model-run test of the core under faults. 0.4.0 has the bug.

**Symptom.** etcd was emptied, and new hosts started at step 0. The hosts of the reported step 1752 returned with
`--workers 0`, got SIGTERM and exited after 0.6 s. The remaining disks had step 248.

**Cause.** [Histories](../design/commit-histories.md) were compared only when a generation began, and a spare begins none. A leaving
spare was released because the running generation's commit was redundant, which says nothing about another history.

**Fix.** A heartbeat has the step of the head on its disk. For agents outside the generation with more steps than its head,
the coordinator reads the inventories in the background. If they have a complete commit, the generation stops, and the next
one chooses as always. Such an agent is not released until the job has its step, unless its commit is of another job.

**Test.** `tests/checkpoint/test_longer_histories.py`.

**Notes.** Ending the generation at the first such heartbeat was rejected: one stale spare with too few pieces would stop a
healthy job. A set of agents ends at most one generation, since the next may be unable to reach them. With `commit.url`
none is ended, because two histories are refused there. Cost: one planned change of generation, and a heartbeat field.

<a id="spare-of-earlier-run-takes-no-files"></a>

## A spare with a shorter history took no files

**Found by** an independent model-run review of hand-overs.

**Symptom.** The only spare had the directory of an abandoned run. It refused every copy, so the leaving
members waited until their notice ended.

**Cause.** Only the start of a generation archived another history, and no generation can start on one
remaining host.

**Fix.** A host archives its history at a copy request too, unless that history has more steps, or a
generation has included this agent.

**Test.** `test_idle_host_archives_a_shorter_history_and_takes_copies` in
`tests/checkpoint/test_histories.py`.

**Notes.** An earlier test required the refusal for a shorter history. Its replacement requires it for a
longer and for a running one.

<a id="spare-restarts-job-after-etcd-loss"></a>

## A spare restarted the job at step 0 after etcd was emptied

Found by an independent model-run test of the control plane.

**Symptom.** A spare that had arrived during a generation reached the emptied etcd first, and trained alone. Its
commits later replaced those of the members.

**Cause.** It had no head, and nothing used the committed step that its heartbeat replies had shown.

**Fix.** Each inventory has the highest step that its agent has seen reported. After a restart, an agent without a
head takes it from its `status.json`. No generation starts below that step: see [histories](../design/commit-histories.md).

**Cost.** To start a job again at step 0 under the same ID, the spares need new state directories too.

**Tests.** `test_late_spare_waits_for_the_members_after_etcd_is_emptied`,
`test_no_head_is_selected_below_a_step_that_a_spare_has_seen`.

<a id="stale-disk-ends-running-job"></a>

## A joining host with another job's commits ended the running job

**Found by** an independent model-run review of the changes to commits. No release had this bug.

**Symptom.** A host joined with the state directory of an earlier run that had another `batch_size` and more steps.
Every agent exited with 2.

**Cause.** The head with more steps was chosen first and checked afterwards, and a failed check ends the job.

**Fix.** The [same check before the choice](#stale-disk-replaces-warm-start). It also excludes a history that is
past the job's last step. The host archives its files and joins.

**Test.** `test_host_of_another_job_joins_and_keeps_its_files`, cases `seed` and `max_steps`.

<a id="stale-disk-replaces-warm-start"></a>

## A joining host replaced the model with one of another warm start

**Found by** an independent model-run review of the changes to commits. No release had this bug.

**Symptom.** A job started again with its ID, an empty etcd and a new export at `warm_start.path`. A host of the earlier
run joined with more steps. The members archived their commits, published the earlier run's model and exited with 0.

**Cause.** The [history](../design/commit-histories.md) with more steps won, on the assumption that it has all steps of the other.
That holds only for equal settings, input and warm start. The two `warm_start_id`s were never compared.

**Fix.** `exclude_unrelated_histories` runs before a head is chosen. Another history stays a candidate only if the job
can resume its manifest, and its `warm_start_id` is that of the job's own history. Otherwise its hosts take part like
empty ones, archive their files, and forget the steps that it reported. Only three hosts have a manifest, so
`history_id` now ends with a hash of the first commit's identity and warm start, which decides if a manifest is unreachable.

**Rejected.** Treating a history without a reachable manifest as unrelated: the first returning host of the same job
would archive pieces that the later ones need.

**Limits and costs.**
- If a manifest is unreachable and a history began before 0.4.1, nothing decides, and the job waits for that manifest.
- With an empty etcd, the job's own history is the one with the most recent head, by the coordinators' clocks.
- A former spare with only a status file and no head cannot be attributed to a job. The job waits and names it.
- The generation that archives a history restores the last commit, not the rows in memory.
- Hand-overs and early repairs still take the head with the most steps. By the code, a spare that has another job's longer
  history and has been in no generation makes them work on that history. This was not reproduced.

**Test.** `test_host_of_another_job_joins_and_keeps_its_files`, cases `warm_start` and `no_manifest`.

<a id="two-etcd-clusters-share-commit-url"></a>

## Two etcd clusters with one job ID deleted each other's files

Found by an independent model-run test of the recovery.

**Symptom.** Both trained, and at times the latest head at the URL lacked a file.

**Cause.** Only `train` runs were [fenced at the URL](../design/run-fencing.md). Agents relied on etcd.

**Fix.** Agents use the same fence, with a token in their metadata store. A coordinator creates one if the store has
none, or if it is superseded and the agents have been restarted. It stores the token before it publishes it, so a
replaced coordinator cannot fence its successor. The superseded cluster exits with status 2 before it reports or
deletes anything.

**Rejected.** A lease would refuse the second cluster instead of ending the first, but an emptied etcd would then
wait for its own lease, and safety would need the token anyway.

**Cost.** An empty file per generation, and one more listing per commit.

**Test.** `test_agents_of_a_second_etcd_cluster_fence_the_first`.

<a id="upgraded-job-replaces-another-at-url"></a>

## A job that 0.4.0 began deleted another job's commit at `commit.url`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 0.4.0 trained two `train` jobs without a URL, with different `max_steps` or loss code. After the upgrade both
added one URL. The second exited with 0 and deleted the first's files, and `export` of the first's state gave the second's
model. The first's rerun was refused, and then failed without the URL too.

**Cause.** Both had the ID `local` and an empty `history_id`, so the head with the higher sequence counted as a successor.
A generation also stored the URL's head in the metadata store before it had checked that the job can resume it.

**Fix.** `has_other_start` compares `Provenance.start_time`, which every commit since 0.4.0 inherits. Generations and readers use
it for heads without an ID. A head that only the URL has is stored after the check. A state directory with the ID `local` that
has no commit, or one before 0.4.0, cannot identify its run, so it resumes the URL's commit only with that job's last step.

**Tests.** `tests/cluster/test_runs_without_history_id.py`, and
`test_released_job_moves_to_a_url_and_replaces_no_other_run_there` in `tests/compatibility/test_released_formats.py`.

**Limits.** The second job is refused, not given a new ID: `copy_commit` makes a job that starts now, so the rerun of an old job would get a
new deadline and could publish over a newer model.
Lost manifests and leaving hosts have [their own fix](#other-run-at-url-counts-as-successor).

<a id="upgraded-job-waits-at-complete-url"></a>

## An upgraded job did not resume from a complete `commit.url`

**Found by** an independent model-run test of the cluster's fixes.

**Symptom.** A job that 0.4.0 began got a URL at its upgrade. All hosts were lost, and etcd was restored from a backup made before
the upgrade. New agents exited with 75 at the wait timeout. No release had this bug.

**Cause.** The [comparison of runs](#other-run-at-url-counts-as-successor) required the manifest of the backup's head, which was never at the URL.

**Fix.** If no host has a head, `select_restored_head` accepts the store's head as a predecessor when its step and time are within
the run at the URL. A head on a host still needs its manifest.

**Cost.** The limit of that comparison now includes a job that had no URL before: while none of its disks is connected, it continues
a longer, concurrent run with its job ID and settings at the URL, as it would with an empty etcd.

**Test.** `test_backup_from_before_the_move_to_a_url_needs_no_manifest` in `tests/checkpoint/test_histories_without_id.py`.
