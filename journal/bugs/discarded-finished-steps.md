# Recoveries discarded steps that hosts still had

**Common cause.** A rule for one fault chose a rollback or other members, although the finished steps were still in
memory or in local snapshots.

**Current rule.** The members that have those steps commit them first, and retry while only storage fails. Pre-images
are on by default. See [commit-on-failure.md](../design/commit-on-failure.md) and
[local-snapshots.md](../design/local-snapshots.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="back-off-discards-local-snapshots"></a>

## A host's second restart discarded all local snapshots

**Found by** a model that read the project's records: [some restarts](../design/killed-workers.md#three-faults-on-one-machine) had used no
snapshot, for an unknown reason.

**Symptom.** On 4 hosts at 500 Mbit/s, one host had a fault every 40 s. Its first restart loaded the snapshots. At the next
two, the other hosts started without it after 1.5 s, and replayed 49 and 33 steps, although its agent was back within a second.

**Cause.** The exited agent fails a probe, so its disk backs off for 1 s, 2 s and so on. An agent that connected during that
time ended the wait for its restart, but was not awaited as a returned host either.

**Fix.** A restarted agent that only backs off counts as not yet returned. The same schedule then replayed 1 and 5 steps, and
kept 74% of the quiet rate instead of 37% (one run each).

**Cost.** A host whose back-off outlasts the wait, which is at most 10 s, delays the recovery as a dead one does.

**Test.** `test_restarted_agent_is_awaited_during_its_back_off` in `tests/cluster/test_snapshot_policy.py`.

**Wrong guess.** That a fault during a commit loads an older snapshot. In 10 restarts that each hit a commit, on 3 hosts at
1 Gbit/s, all resumed from that commit's own local files.

<a id="common-disk-stall-discards-steps"></a>

## A disk stall on most members discarded the steps since the last commit

**Found by** an independent model-run review of the cluster's fixes. The disks of three of four members blocked within
one second, for 25 s. Training paused at step 1308 and resumed at 633, although all four kept their rows.

**Cause.** [The rule for a blocked member](blocking-calls.md#frozen-member-stalls-generation) counted the hosts that had yet to
report their blocked disk as remaining, so the first report ended the generation. At the end of such a stall, the last
report would have done the same.

**Fix** (`can_recover_without_stalled_disks`). A host does not count if a write of its status file has taken half a host
timeout within the last two. The generation also continues if a recovery cannot succeed: if three members are stalled and
there is no `commit.url`, or if most hosts are.

**Cost.** Such disks that never recover are left out only after the progress timeout, as in 0.4.0.

**Tests.** The two tests of stalls in `tests/cluster/test_common_faults.py`.

<a id="dedicated-coordinator-discards-local-snapshots"></a>

## With a dedicated coordinator, a restart discarded the local snapshots

**Found by** an independent model-run test of large clusters. After all agents were killed, training resumed at the
last commit although every member had a newer local snapshot.

**Cause.** A former member was elected, and was left out of the next generation as the dedicated coordinator. The
snapshots then lacked its part.

**Fix.** The coordinator stays a member for the generation that commits the snapshots, as it does for finished
steps after a fault.

**Cost.** It keeps its shards until the next change of members, and its loss is then also that of a host.

**Test.** `test_dedicated_coordinator_with_a_local_snapshot_is_a_member_after_a_restart` in
`tests/cluster/test_member_choice.py`.

<a id="default-settings-roll-back-finished-steps"></a>

## With default settings, a stopped worker lost finished steps

**Found by** a model that read the project's records: the changelog promised no lost step, and the journal had rollbacks.

**Symptom.** `marketplace` with a million rows and batches of 1,024, on 3 hosts of one worker: of 8 workers that were
stopped at random moments, 3 rolled the job back to its last commit, and a fourth made it load rows.

**Cause.** A step whose updates have begun can be undone only with pre-images. `"auto"` saved them only while that cost
under 0.5% of a step, which is almost never. A replacement finishes the step only after most kills.

**Fix.** `"auto"` means true, and the policy is deleted. In the same job, 8 stopped and 4 killed workers then lost no step.
Local snapshots keep their 1.8% of the time: had pre-images still been deducted, a restart would have replayed up to six
times as many steps.

**Rejected.** Killing a stopped worker, so that a replacement finishes the step, helps no broken connection and no task
that cannot be resumed. Changing the default's value would change the hash of the settings of every finished job.

**Cost.** Steps take [1% to 8% longer](../design/commit-on-failure.md#updates-with-and-without-pre-images), 3.7% to 4.7% at 5 Gbit/s. Those are
the earlier paired measurements, which were not repeated. A job with rare faults loses more time by this than it saves, and
can set `commit.pre_images = false`. The planner already counted the log's memory.

**Test.** `tests/cluster/test_default_recovery.py`. The earlier policy depended on the measured step time, so on a busy
machine only one of its two cases failed without the fix. `test_pre_image_policy.py` went with the policy, and so did the
case of `test_snapshot_policy.py` that deducted pre-images.

<a id="hung-commit-url-discards-steps"></a>

## SIGTERM to two members discarded steps while `commit.url` hung

**Found by** an independent model-run test of the core. No release has it.

**Symptom.** S3 did not answer for 22 s. Training resumed at step 0 instead of 252, although the leaving agents were still
running. With a hung URL, `status` also named only the signal. The reported commit stayed restorable at the URL.

**Cause.** The [pause of a stalled stop](competing-copy-requests.md#stalled-stop-blocks-hand-over) was a `peer` failure, after which the
members get one attempt to commit their steps. In `status`, the reason of a stop replaced that of the storage wait.

**Fix.** With `commit.url` that pause is a `storage` failure, so the members retry after the hand-over. `status` shows both
reasons, during a stop after one host timeout.

**Test.** `test_signal_to_two_members_replays_no_step_while_the_url_hangs` in `tests/cluster/test_signal_during_outage.py`.

<a id="signal-during-outage-replays-steps"></a>

## SIGTERM to some hosts during an outage of `commit.url` replayed steps

**Found by** a model's reading of [the fix for `stop`](#stop-during-s3-outage-discards-steps), and then
reproduced with two agents.

**Symptom.** The last commit failed, the leaving member was released, and the finished steps were replayed.

**Cause.** The commit was retried only when the whole job ended.

**Fix.** `retry_blocked_commit` applies whenever a member is leaving, and no member is released meanwhile.
A host that may have last copies first gets one attempt of a hand-over.

**Test.** `tests/cluster/test_signal_during_outage.py`.

**Notes.** The first version passed the tests of the rules, but gave up on real agents: an attempt can fail before
all heartbeats name its generation, and the members were derived from those. They now come from the attempt
itself, also for `stop`. Cost: in an outage, a leaving member stays for up to the progress timeout.

<a id="stop-during-s3-outage-discards-steps"></a>

## `stop` during an outage of `commit.url` discarded the finished steps

**Found by** an independent model-run test of the core.

**Symptom.** In an outage of 20 s, `stop` exited with 0 after 4 s at step 224, although step 294 had
finished.

**Cause.** The finished steps got one attempt, and then the rule for `stop` ended the run.

**Fix.** While the members have the steps in memory and storage is what fails, the commit is retried:
until the wait timeout for `stop`, and for the progress timeout after a signal to all hosts. Without
`commit.url` a failed disk needs an operator, so the job ends, but `stop` exits with 75 and names the
cause.

**Test.** `test_last_commit_outlasts_an_outage_of_commit_url` and
`test_stop_fails_if_no_disk_takes_its_commit` in `tests/cluster/test_run_outcomes.py`.

**Notes.** The same holds [if only some hosts are leaving](#signal-during-outage-replays-steps).
Cost: agents exit later in an outage.
