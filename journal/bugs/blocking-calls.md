# A blocked call stopped a control thread

**Common cause.** A frozen disk, a hung URL or a full socket blocked a thread without a timeout, and with it heartbeats,
decisions or the report of that very fault.

**Current rule.** Such calls run in their own threads or have a timeout, and their duration is reported and acted on.
See [failure-detection.md](../design/failure-detection.md) and
[coordination.md](../design/coordination.md#a-coordinator-that-cannot-be-starved).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="blocked-adoption-ignores-signals"></a>

## An adoption that blocked on a member's disk ignored SIGTERM

**Found by** an independent model-run test of the core.

**Symptom.** The coordinator's disk was frozen, and three other members of five got SIGTERM. They trained on for 120 s
without a hand-over, and their deletion lost the reported commit.

**Cause.** The control loop blocked in its event log before it requested the stop. Its successor's adoption waited for the
same disk. The rules for leaving hosts did not apply during an adoption, and the members' steps counted as progress.

**Fix.** Those rules apply to an adoption that has lasted a host timeout, and the
[event log](#frozen-disk-silences-heartbeats) no longer blocks its callers. With `fsfreeze`, the leaving
hosts had handed over and exited 15 s after the signal.

**Test.** `test_leaving_members_hand_over_during_a_blocked_adoption` in `tests/cluster/test_stalled_stop.py`.

<a id="blocked-event-log-prevents-exit"></a>

## An agent with a blocked event log never exited

**Found by** a model's reading, and reproduced with a real agent whose `events.jsonl` was replaced by a FIFO.

**Symptom.** The model was published, but the agent printed no summary and did not exit.

**Cause.** `EventLog.flush` waited for the writer thread without a timeout.

**Fix.** It waits for the progress timeout, and then logs a warning. The unwritten events are lost, as on a full disk.

**Test.** `test_agent_exits_while_its_event_log_is_blocked` in `tests/cluster/test_blocked_event_log.py`.

<a id="coordinator-disk-hang"></a>

## A coordinator whose disk blocked was never replaced

**Found by** an independent model-run test of the control plane.

**Symptom.** With the coordinator's file system frozen, nothing was committed and no agent exited. It
still renewed its lease and answered heartbeats.

**Cause.** The control loop blocked in the event log. The agent's main loop, which would have noticed,
blocked in writing `status.json`.

**Fix.** The status is written by a thread of its own, and the main loop touches no file. A coordinator
resigns if that write has blocked for an eighth of the progress timeout, and does not stand again while
it blocks. The check of its term no longer shares a thread with the watchdog, whose abort writes an
event.

That was not enough, as the new fault scenario showed. Its event logs are on another disk, so the frozen
host kept sending heartbeats, and each generation chose it and stalled. Its heartbeats now say that it cannot
train, and why. They also [end the running generation](#frozen-member-stalls-generation).

**Test.** `test_coordinator_whose_disk_blocks_is_replaced` in `tests/cluster/test_blocked_progress.py`;
the scenario `freeze_coordinator_disk`.

**Notes.** Events are still written synchronously: a restarted agent reads from them which step it has
reported. Cost: a write that is merely delayed for 15 s moves the coordinator.

<a id="frozen-disk-silences-heartbeats"></a>

## A host with a frozen disk fell silent when its generation ended

**Found by** reading, during [the fix for common disk stalls](discarded-finished-steps.md#common-disk-stall-discards-steps).

**Symptom.** With the event log on the frozen file system, `status` listed the host neither as a member nor as a spare,
and no longer named its disk.

**Cause.** The heartbeat thread aborts the generation, and `GenerationExecutor.abort` appends `training_paused` to the
event log. The coordinator's control loop [blocked in the same way](#blocked-adoption-ignores-signals).

**Fix.** `EventLog` writes in its own thread, in order. A caller waits up to 1 s for its write, and not at all while an
earlier one is overdue. The agent waits for all writes before it exits.

**Cost.** Until it reports its disk, after 15 s by default, such a host can be chosen for another generation, which
then stalls until that report.

**Test.** `tests/cluster/test_blocked_event_log.py`.

<a id="frozen-member-stalls-generation"></a>

## A member with a blocked disk stalled its generation until the progress timeout

**Found by** the fault campaign's check that the progress timeout starts no recovery, in
`freeze_coordinator_disk`. The scenario had passed before, because it allows 150 s.

**Symptom.** The frozen coordinator resigned after 8 s. Its successor adopted the generation, in which the
frozen host was still a member, and ended it only after "no progress in training for 20 s". With the default
timeouts that is a pause of 135 s.

**Cause.** The heartbeats of that host said that it cannot train, but only the choice of the next members
read them. No rule applied to the running generation.

**Fix.** `handle_blocked_member` ends a generation that has stalled for two host timeouts while a member
reports that it cannot train. The reason names the host and its directory.

The rule does not apply where waiting may keep steps that a recovery would lose for nothing: if too few other
hosts remain, if the hosts share a disk as in `train`, or during a stop or a signal. The progress timeout
still ends those generations.

**Failed attempt.** The rule first came after the one that lets an adoption continue. But the adoption itself
waits for the frozen host, so it still ended at the progress timeout.

**Test.** `tests/cluster/test_blocked_members.py`; the scenarios `freeze_coordinator_disk` and
`freeze_member_disk`.

**Cost.** A disk that blocks for between 15 s and the progress timeout, and then continues, now costs the steps
since the last commit.

<a id="frozen-train-host-holds-database-lock"></a>

## A frozen `train` host blocked the others through SQLite

**Found by** an independent model-run test of recovery.

**Symptom.** An agent, its worker and its SQLite process were suspended inside a transaction. Nothing
was committed for 150 s.

**Cause.** SQLite's write lock has no timeout. The separate process escapes signals to the agent's tree,
but not a freezer.

**Fix.** A client that has waited 30 s for the lock asks the kernel for its holder, and kills it if it
is one of the package's SQLite processes.

**Test.** `test_lock_of_a_frozen_process_is_released_only_if_it_serves_a_client` in
`tests/metadata/test_embedded.py`.

**Notes.** One server in the launcher would need no kill, but `status` and `stop` would have to find it,
and it would be as easy to freeze. Not solved: a version 1 freezer holds back even SIGKILL. The tests
suspend by signal; no real freezer was used.

<a id="hand-over-blocks-on-hung-commit-url"></a>

## A hand-over blocked on the coordinator's hung `commit.url`

**Found by** an independent model-run test of the core under faults. 0.4.0 has the bug.

**Symptom.** The URL's mount hung on the coordinator, and another member got SIGTERM. The job made no commit for 180 s,
and the coordinator did not resign.

**Cause.** The hand-over read the URL without a timeout, and every other decision waits for a hand-over. An error of the
URL ended it before any copy, so a new URL that was down kept the only copies on the leaving hosts.

**Fix.** A hand-over reads the URL through `OptionalStore`. After a failed listing, or two host timeouts without a reply,
the URL counts as empty, and the remaining hosts copy the cached files.

**Test.** `test_cached_files_are_copied_while_the_url_is_unreadable` in `tests/checkpoint/test_hand_over_storage.py`.

**Notes.** Cost: in an outage of the URL, a hand-over copies the leaving hosts' files although the URL has them.

<a id="hung-url-deletion-blocks-receiver"></a>

## A hung deletion at `commit.url` blocked a receiver

**Found by** a test that was written for this suspicion.

**Symptom.** While a deletion at the URL hung, a hand-over to the coordinator took 25 s instead of 1 s.

**Cause.** A receiver first waits for its pending deletions, and one thread made those on its disk and those at the URL.

**Fix.** Each has its own thread, and a receiver waits only for its disk. A deletion at the URL removes no file of the head or of a later one.

**Test.** `test_hung_deletion_at_the_url_does_not_block_a_receiver` in `tests/checkpoint/test_hand_over_storage.py`.

<a id="status-omits-blocked-member"></a>

## `status` did not name the frozen disk that a generation waited for

**Found** in a model-run check of the two cases in which a member with a blocked disk is kept until the progress timeout:
during `stop`, and when the job needs all of its three hosts. `status` showed "training", or only the commit for the stop,
and had the cause in that host's row alone. The job continued correctly after the timeout and the repair of the disk.

**Fix** (`name_blocked_member`). The job's `waiting_for` names the member.

**Test.** `test_status_names_the_blocked_member_that_a_generation_waits_for` in `tests/cluster/test_blocked_members.py`.

<a id="train-hangs-on-long-error"></a>

## `train` deadlocked on a large outcome

**Found by** an independent model-run test of the control plane.

**Symptom.** A model exception of 400,000 characters gave no message and no exit.

**Cause.** The agent blocked in `sendall` on its socket, which the launcher read only after the agent
had exited.

**Fix.** The outcome is written to a memory file, which has no such limit.

**Test.** `test_error_that_exceeds_a_socket_buffer_is_reported` in
`tests/cluster/test_train_reporting.py`.

<a id="unresponsive-commit-url-not-named"></a>

## `status` did not name a `commit.url` that stopped answering

**Found by** an independent model-run test of the core.

**Symptom.** For minutes the phase was `planning`, with an empty `waiting_for` and no `waiting` event.

**Cause.** Each attempt cleared the reason and then blocked for a minute in a read of the URL.

**Fix.** The driver reports its calls to the URL. One that lasts two host timeouts, or a commit that does
not advance for as long, is named in `status` and logged.

**Test.** `test_commit_url_that_does_not_answer_is_named` in `tests/cluster/test_blocked_progress.py`.

<a id="unresponsive-s3-output-not-named"></a>

## An output that stopped answering was not named

**Found by** an independent model-run test of the external services.

**Symptom.** For 150 s the job reported only that it made no progress.

**Cause.** Aborting the uploads and deleting the parts each waited through three timeouts before the error was
reported.

**Fix.** In an outage an upload is aborted by one request with a timeout of 5 s, and the parts are left to the
next attempt. In a repeat of that test, the job named the output after 71 s. A stall of the export names the output too.

**Test.** `test_outage_is_reported_without_further_requests` in `tests/export/test_output_changes.py`, and
`test_upload_is_aborted_without_retries_in_an_outage` in `tests/data/test_s3_replies.py`.
