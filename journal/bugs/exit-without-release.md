# Hosts exited with the last copies

**Common cause.** `stop`, timeouts, outcomes and errors each ended an agent by a rule of their own, and a silent or
restarting agent counted as gone.

**Current rule.** Every exit passes one check, which waits for the copies and for agents that may return. Each disk has
a record that says whether it has commit files. See [hand-over.md](../design/hand-over.md#one-check-for-every-exit) and
[agent-records.md](../design/agent-records.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="hung-receiver-restart-releases-leaving-hosts"></a>

## The restart of a hung receiver ended the leaving hosts

**Found by** an independent model-run review of hand-overs.

**Symptom.** Three members had waited 25 s for a hung spare. When it was killed to be restarted, they
exited at once, and the commit was lost.

**Cause.** The 20 s for a restart were counted from the signal. Counting from the last heartbeat does not
suffice here, since that preceded the signal.

**Fix.** `SilentAgentTracker` records when a port last did not refuse connections, and the wait for a
restart begins then.

**Test.** `test_wait_for_a_restart_begins_at_the_exit_of_a_hung_agent` in
`tests/cluster/test_exit_check.py`.

**Notes.** A new coordinator has not seen that exit, and counts from the last heartbeat or the signal.

<a id="leaving-hosts-ignore-silent-spare"></a>

## Leaving hosts forgot a spare that was silent for 4 s

**Found by** an independent model-run test of faults under load.

**Symptom.** All members got SIGTERM while the spare was paused for 10 s. They exited after 4 s with
"All hosts received a signal", and the commit was lost with their disks.

**Cause.** An agent no longer counted once its lease had ended, and only members of the commit were
awaited.

**Fix.** [The exit check](../design/hand-over.md#one-check-for-every-exit) waits for every agent that was heard
recently: for the progress timeout if its machine accepts connections or does not answer, and for 20 s
if it refuses them. Each reply to a heartbeat names four agents without a signal, so a new coordinator
knows a silent one too, also if that was the coordinator.

**Test.** `test_leaving_hosts_wait_for_a_paused_agent` in `tests/cluster/test_preemption_at_the_end.py`;
`test_leaving_hosts_wait_for_a_silent_agent` and
`test_successor_inherits_the_agents_that_it_has_not_heard` in `tests/cluster/test_exit_check.py`.

**Notes.** Cost: SIGTERM to all agents ends up to 120 s later if a machine vanished just before. The
steps are committed first. `status.hosts` could not serve the successor: it omits silent hosts. A port
that has refused once is not probed again, since another process may get it.

<a id="long-evaluation-uses-up-wait-timeout"></a>

## A long evaluation counted as waiting, and ended a hand-over

**Found by** an independent model-run test of recovery.

**Symptom.** After a repeated evaluation that took longer than `--wait-timeout`, leaving hosts exited
0.4 s after SIGTERM with the only copies.

**Cause.** Only a step restarted the wait timeout, and that timeout turned any wait into the end of the
job.

**Fix.** No timeout passes [the exit check](../design/hand-over.md#one-check-for-every-exit). Also, the longest
generation since the last step is not counted as waiting, so a fault after a long restore, evaluation or
export no longer ends the job.

**Test.** `test_job_ends_only_after_the_hand_over` and
`test_one_long_generation_without_steps_does_not_use_up_the_wait_timeout` in
`tests/cluster/test_exit_check.py`.

**Notes.** Restarting the timeout in every working generation was rejected: a job whose export always
fails would never end. Cost: such a job ends one attempt later.

<a id="new-coordinator-forgets-leaving-hosts"></a>

## A new coordinator ended a stopped job without the silent leaving hosts

**Found by** an independent model-run review of hand-overs.

**Symptom.** During a blocked hand-over and after `stop`, the members were paused and the coordinating
spare was killed. The other spare stored the outcome, and the members read it and exited with the last
copies.

**Cause.** Replies to heartbeats passed only receivers on to a successor, so it knew of no leaving host.

**Fix.** They also name up to four leaving hosts that have no release. The successor waits for them as
for those that it has heard itself.

**Test.** `test_successor_waits_for_silent_leaving_hosts_without_a_release` in
`tests/cluster/test_exit_check.py`.

**Notes.** It changes the reply to a heartbeat, which grows by up to four member records while hosts
leave.

<a id="receiver-pause-releases-leaving-hosts"></a>

## A late pause of the receiver ended the leaving hosts

**Found by** an independent model-run review of hand-overs.

**Symptom.** After a progress timeout of waiting for a full disk, a pause of the spare for 7 s made all
members exit with the last copies.

**Cause.** The time for which a silent agent may return was counted from the signal.

**Fix.** It is counted from the later of the signal and the silence, [as for a
restart](#receiver-restart-releases-leaving-hosts).

**Test.** `test_wait_for_an_agent_that_is_silent_long_after_the_signal` in
`tests/cluster/test_exit_check.py`.

<a id="receiver-restart-releases-leaving-hosts"></a>

## A late restart of the receiver ended the leaving hosts

**Found by** an independent model-run review of hand-overs.

**Symptom.** Three members had waited 25 s for a spare with a full disk. When its agent was restarted,
they exited within 4 s, and the commit was lost.

**Cause.** The 20 s for a restart were counted from the signal.

**Fix.** `is_return_expected` counts from the later of the signal and the receiver's last heartbeat.

**Test.** `test_wait_for_an_agent_that_is_silent_long_after_the_signal` in
`tests/cluster/test_exit_check.py`.

**Notes.** A receiver that keeps restarting now keeps the leaving hosts waiting, as one with a full disk
does.

<a id="sigterm-after-enabling-commit-url"></a>

## With a new `commit.url`, agents left although only their disks had the commit

**Found by** an independent model-run test of the commits.

**Symptom.** A job was resumed with `commit.url` for the first time. Before its first commit, the agents that
served the old files got SIGTERM and exited within 1.5 s. The commit was lost with their disks.

**Cause.** The agent and the coordinator took the setting as proof that the files were at the URL.

**Fix.** A leaving agent reads the head and manifest at the URL, and checks that every file is listed there
and that its own disk has nothing newer. Until then it [needs a hand-over](../design/hand-over.md#one-check-for-every-exit)
like any other. The coordinator uses only what the agent reports.

**Test.** `test_disk_is_expendable_only_while_the_url_has_the_commit` and
`test_only_a_proven_copy_at_the_url_replaces_an_absent_member` in `tests/cluster/test_exit_check.py`.

**Notes.** Cost: a leaving agent that reaches neither the URL nor a coordinator stays until the wait timeout.

<a id="sigterm-all-without-etcd"></a>

## Without etcd, SIGTERM to all agents took the wait timeout

**Found by** an independent model-run review of hand-overs.

**Symptom.** With etcd down, agents that all had the signal still ran after four progress timeouts. 0.4.0
exited after two.

**Cause.** A wait for the metadata store had ceased to count as a stall, and the rule for leaving hosts
ended the generation only if a receiver was connected.

**Fix.** Without a receiver, that rule ends the generation when a call of the store has taken a progress
timeout. The exit check still applies.

**Test.** `test_last_commit_waits_for_the_metadata_store_until_the_progress_timeout` in
`tests/cluster/test_exit_check.py`.

**Notes.** As in 0.4.0, the steps after the last commit are then replayed by the next start.

<a id="sigterm-during-final-commit"></a>

## The last commit got no hand-over

**Found by** an independent model-run test of the commits.

**Symptom.** Three of four hosts got SIGTERM during the last commit of a job without an output. All
exited 0, and `export` could not restore the commit.

**Cause.** The outcome of a generation went to the agents without a decision of the control loop. So did
that of a fatal error.

**Fix.** An outcome is pending until [the exit check](../design/hand-over.md#one-check-for-every-exit) has passed,
before and again after it is stored. A thread announces the signal at once; the main loop took up to
0.25 s, which is longer than a small last commit.

**Test.** `test_finished_job_hands_over_its_last_commit` in
`tests/cluster/test_preemption_at_the_end.py`;
`test_fatal_error_ends_the_generation_before_the_hand_over` in `tests/cluster/test_exit_check.py`.

**Notes.** A signal that reaches the coordinator after it has begun to deliver the outcome finds no
agent that stays. That is the same as a signal after the exit.

<a id="stale-agent-record-admits-late-agent"></a>

## The record of a vanished spare delays the refusal of late agents

**Found by** an independent model-run test of the changes to the cluster. All agents were killed, a spare's machine no
longer answered, and `stop` succeeded. A late agent exited with status 4 after 27 s, and one without workers after 122 s.
Both took 1 to 3 s before [agents had records without a lease](#stopped-job-refuses-probed-member).

**Cause.** A machine that does not answer may be a leaving host that is cut off and has last copies. The late agent stays
to take them. Without workers it cannot coordinate, and so waits for a coordinator for the progress timeout.

**Fix.** None. These options were considered and not built, as each can lose a commit to save a delay:

- An age limit for records. A leaving host waits for up to the wait timeout, from a signal that may come at any time.
- Ignoring spares. They take the files of leaving hosts, and are members of earlier generations.
- A flag in the record for an agent with files. A hand-over would have to wait for etcd to store it.

**Tests.** In `tests/cluster/test_stopped_job.py`, `test_vanished_spare_without_files_does_not_defer_the_refusal` is an
expected failure. `test_member_that_may_be_cut_off_defers_the_refusal` shows what a fix must keep.

<a id="stop-refuses-restarted-receiver"></a>

## A stopped job refused the agent that could take the files

**Found by** an independent model-run review of hand-overs.

**Symptom.** `stop` waited for a hand-over to a spare with a full disk. The spare was restarted with a
free disk and exited with status 4. The members then exited with the last copies.

**Cause.** Only an agent with a signal could join a job with a stop request.

**Fix.** While other agents are registered and the stop has no outcome, any agent joins
(`agent/stopped_job.py`). It exits with status 4 when the job has ended, or after a progress timeout
without a coordinator.

**Test.** `test_agent_that_starts_after_a_stop_takes_the_files_of_leaving_hosts` in
`tests/cluster/test_preemption_at_the_end.py`.

**Notes.** The refusal takes longer while a stop is in progress. The first fix looked only at leases, which
paused hosts lose, so [an agent without a lease](#stopped-job-refuses-probed-member) admits it too.

<a id="stop-releases-leaving-hosts"></a>

## `stop` released hosts whose hand-over had failed

**Found by** an independent model-run test of recovery.

**Symptom.** Three members waited for a spare with a full disk. `stop` made all of them exit, and the
commit was lost.

**Cause.** The rule for `stop` ran after one attempt, whatever its result.

**Fix.** Every end of a job passes [the exit check](../design/hand-over.md#one-check-for-every-exit), which
repeats the hand-over until it succeeds.

**Test.** `test_stop_does_not_end_a_failed_hand_over` in `tests/cluster/test_preemption_at_the_end.py`;
`test_job_ends_only_after_the_hand_over` in `tests/cluster/test_exit_check.py`.

**Notes.** An agent that gets its signal while it starts now joins a stopped job, since it would
otherwise exit with status 4 and its files.

<a id="stopped-job-refuses-probed-member"></a>

## A stopped job refused the one member that its record named

**Found by** an independent model-run repetition of the fault check.

**Symptom.** Member 0 was killed, and the three others got SIGTERM. After `stop`, they were paused while
member 0 restarted. It exited with 4, they left without a hand-over, and the commit was lost with their
disks.

**Cause.** The generation's record had one member's address. Its closed port proves that no step runs,
but the restarted agent and `stop` also took it as proof that no leaving host waits.

**Fix.** Each agent writes a second record under `agents/`, without a lease, and deletes it when it exits.
An agent is refused only if the ports of all other recorded agents are closed. Before a coordinator ends a
stopped job, `absent_holders.py` checks whether the connected agents list every file of the commit. If not, it
waits for the absent agents as for silent leaving hosts, whether or not it has heard of a signal. Without a
registered agent, `stop` waits up to 30 s while a recorded one accepts connections.

**Test.** `tests/cluster/test_stopped_job.py`.

**Options that lost.** A list of all members in the generation's record: every heartbeat has that record, and
the last copies may be on a spare, or on members of an earlier generation. Records of leaving hosts: a host
that is cut off cannot write one. Waiting for every absent agent: one [hung
member](unconfirmed-stop.md#stop-waits-for-hung-member) would delay each `stop` by the progress timeout.

**Costs and limits.** One more write per registration and exit, and about 150 bytes of etcd per agent. The
records of crashed agents are deleted at a later generation's first commit. A stop without the hosts of the
commit takes up to the progress timeout if they hang, and 20 s if their machines have vanished; an agent that
starts meanwhile exits with 4 that much later. The check compares names and sizes, not checksums. A host that
stays paused beyond that wait still exits without a hand-over.

<a id="wait-timeout-ends-running-hand-over"></a>

## A wait timeout that began before the signal ended a hand-over

**Found by** an independent model-run test of recovery.

**Symptom.** The last holder got SIGTERM near the end of a wait for a third host, and exited during the
copies.

**Cause.** The coordinator's timeout did not consider leaving hosts. The agent had two timeouts of its
own, and each of its errors ended it at once.

**Fix.** Both sides pass [the exit check](../design/hand-over.md#one-check-for-every-exit). An agent's own timeout
counts from the later of its signal and its last contact with a coordinator.

**Test.** `test_job_ends_only_after_the_hand_over`,
`test_error_or_timeout_of_a_leaving_agent_waits_for_its_release` and
`test_wait_for_a_coordinator_is_counted_from_the_signal` in `tests/cluster/test_exit_check.py`.

**Notes.** Cost: while a connected agent could take the files but has a full disk, the job outlasts the
wait timeout. `status` names the disk.
