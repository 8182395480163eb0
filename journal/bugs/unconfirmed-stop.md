# `stop` inferred the end of a job from etcd

**Common cause.** Steps and publications need no lease, so neither the absence of agents in etcd nor a stored outcome
proves that a job has ended, or that none is starting.

**Current rule.** The request is always stored before a publication, and refused after its start. It is confirmed only
by a member of the latest generation, or its closed port. See
[agent-records.md](../design/agent-records.md#stop-and-publication).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="replaced-coordinator-commits-after-stop"></a>

## A replaced coordinator stored a later step than `stop` had printed

**Found by** an independent model-run test of the core, by reading the code. A test with real agents and etcd confirmed it.

**Symptom.** The coordinator froze during a commit, and its successor confirmed `stop`. The frozen machine continued and stored its
head, so `status` showed a later step than `stop`.

**Cause.** The writes of a head compare the generation, and a successor that only ends the job did not change it.

**Fix.** The transaction that stores the outcome of an unfinished job also increments the generation's term. `stop` reads the
step after that outcome. As after any fault, a resume may continue from a head that was stored earlier but never reported.

**Test.** `test_replaced_coordinator_reports_no_commit_after_a_stop` in `tests/cluster/test_stop_after_failover.py`.

<a id="replaced-coordinator-publishes-after-stop"></a>

## A replaced coordinator published the model after a stop

**Found by** an independent model-run test of the core.

**Symptom.** The coordinator froze while it wrote the pending index. Its successor confirmed `stop`, which exited with 0.
The frozen machine continued and published the model.

**Cause.** It checked its generation and the stop request only before it wrote the index copies and the pending index.
A successor that ends the job for a stop starts no export, so nothing superseded the old attempt.

**Fix.** The check runs again after all other requests, directly before the swap of `model.json`.

After a freeze or a delayed request between that check and the end of the swap, the model is still published, but
[`stop` exits with 1](#stop-succeeds-after-publication). Two designs that prevent the swap were
considered, and neither was built:

- The successor fences the attempt at the output. On S3, only a write of `model.json` invalidates a conditional request in flight,
  and an empty output has no index to write. `stop` would also depend on the output's storage.
- etcd records the publishing agent, and `stop` is confirmed only once its port is closed. A lost machine would then make `stop`
  fail, and a closed port does not cancel a request in flight.

**Cost.** One more read of etcd for each publication.

**Test.** `tests/cluster/test_replaced_publisher.py`, with an expected failure for that publication.

<a id="stop-before-first-agent"></a>

## `stop` before a job's first agent was not stored

**Found by** an independent model-run test of the operator's tools. 0.4.0 has the bug.

**Symptom.** `stop --etcd` exited with 1 and stored nothing, although the manual says that the stop is stored even if no
agent is running. Agents that were still queued then trained.

**Cause.** An ID without records was refused, so that a mistyped one is not reported as a stopped job.

**Fix.** The request is stored in any case. The status remains 1 for such an ID, also when the command is repeated, and the
message says that the stop is stored.

**Test.** `tests/cluster/test_stop_before_first_agent.py`.

**Notes.** A first response only documented the refusal, which weakened the promise. Status 0 was rejected: after a typing
error, a script would take a running job for a stopped one. Cost: a mistyped ID leaves one key in etcd.

<a id="stop-during-final-evaluation-publishes"></a>

## `stop` during the final evaluation published the model

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The export began 24 s after `stop`, which then printed "The job has stopped" and exited with
0.

**Cause.** The coordinator ignored a request in the phases `evaluating` and `exporting`, and `stop` did
not look at the outcome.

**Fix.** A request ends these phases, and the check just before the publication reads it too. After that
check the job finishes, and `stop` exits with 1 and says so. It does the same for a job that fails
meanwhile.

**Test.** `test_stop_after_the_last_step_publishes_nothing` and
`test_stop_reports_a_job_that_reached_its_own_end` in `tests/cluster/test_run_outcomes.py`.

**Notes.** An abort alone, as for SIGTERM, would report "stopped" for a job that has just replaced
`model.json`.

<a id="stop-of-extended-job-not-stored"></a>

## `stop` was refused for a finished job that had been restarted with more steps

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** "has no running agent" while `status` showed an agent that waited for its input. The agent then trained.
- **Cause.** Such an agent has a record of its wait, but is not a member yet.
- **Fix.** `stop_job` counts both.
- **Test.** `test_stop_applies_to_a_finished_job_with_more_steps`.

<a id="stop-returns-while-job-trains"></a>

## `stop` reported a stopped job while it trained

**Found by** an independent model-run test of faults under load.

**Symptom.** While the hosts were cut off from etcd, `stop` printed "The job has stopped" with a step.
The job trained on, and ended at a later one.

**Cause.** An empty list of members was taken for an ended job, but steps need no lease.

**Fix.** Without members and without an outcome, `stop` connects to one member of the latest generation,
whose address the generation's record now has. A refusal proves that no step runs. If the port is open,
`stop` waits for the outcome. If the machine does not answer for 30 s, it exits with 75 and says that the
stored request is unconfirmed.

**Test.** `test_stop_does_not_take_expired_leases_for_the_end_of_the_job` in
`tests/cluster/test_run_outcomes.py`.

**Notes.** Fencing the generation from `stop` would have made the reported step final, but discards the
finished steps. Cost: `stop` of a job whose machines vanished without a signal takes 30 s and exits with
75. A firewall that rejects the connection looks like an exited agent.

<a id="stop-succeeds-after-publication"></a>

## `stop` exited with 0 although the model was published

**Found by** an independent model-run test of the core, by reading the code. A test with real agents and etcd confirmed it.

**Symptom.** The coordinator was killed directly after it had replaced `model.json`. `stop` then exited with 0, which means that
nothing was exported.

**Cause.** Only the job's outcome told etcd of a publication. Neither `stop` nor a successor that ends the job for it reads the output.

**Fix.** Directly before the swap, the coordinator stores `exported_head`, in a transaction that fails after a stop request. While
that record has the digest of the last commit, `stop` stops the job, exits with 1 and says that the model may be published. The
outcome of a finished job deletes the record. Reading the output instead would make `stop` depend on that storage.

**Cost.** One write and two reads of etcd for each publication. `stop` also exits with 1 if the swap itself failed.

**Test.** `test_stop_fails_after_the_swap_of_the_index` in `tests/cluster/test_stop_after_failover.py`.

<a id="stop-through-spare-while-members-train"></a>

## A spare confirmed a stop while the members trained

**Found by** an independent model-run review of hand-overs, outcomes and `stop`.

**Symptom.** The members were cut off from etcd and a spare was not. `stop` exited with 0 at step 95. The
members trained past step 1263, and those steps were discarded when they reached etcd.

**Cause.** The spare was elected, and stored the outcome without having heard from any member.

**Fix.** A coordinator ends a stopped job only if a member of the latest generation is connected or leaving,
or the port in the generation's record refuses connections (`cluster/coordinator/hosts/stop_confirmation.py`).
While the port is open it waits, so members that return can commit their steps; `stop` exits with 1 at its
timeout. If the machine does not answer for 30 s, the run ends without a summary and `stop` exits with 75.

**Test.** `test_spare_does_not_end_a_job_whose_members_may_train` and
`test_stop_is_unconfirmed_unless_the_member_port_is_closed` in `tests/cluster/test_stop_confirmation.py`.

**Notes.** The first attempt ended the job when the first member returned, which still discarded the steps. The
coordinator now waits two host timeouts for the others; only the reproduction that found it shows that part, and no test here.
A port check in `stop` after the outcome was rejected: the steps would still be discarded, and every
`stop` from behind a firewall would fail. Cost: if all members' machines have vanished, `stop` takes 30 s and
exits with 75 although a spare runs. Another program on the member's port delays the end until the wait timeout.

<a id="stop-trusts-outcome-of-backup"></a>

## `stop` trusted the outcome in a restored etcd backup

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The backup was taken while the job was interrupted, and the running agent could not reach the restored etcd. `stop` exited
with 0 and "Step 100 is committed", while the job trained past step 8884.

**Cause.** With an outcome and no registered member, `stop_job` probed no port.

**Fix.** After an earlier outcome, `stop` waits and exits with 75 if all recorded members of that generation have an open port, also if a spare
has confirmed the stop. An address that any job has registered in this etcd rules that out, since successive jobs use the same ports.

**Tests.** The three with the fixture `member_port` in `tests/cluster/test_stop_with_stale_records.py`.

**Limits.** The backup does not have the addresses of other members than its own. If a job that `stop` cannot see in etcd uses all those
ports, `stop` of the ended job exits with 75 at its timeout.

<a id="stop-waits-for-hung-member"></a>

## `stop` waited for one hung member

**Found by** an independent model-run repetition of the fault check.

**Symptom.** Member 0 was paused, and the two others were restarted. `stop` had not ended the job after
100 s. Release 0.4.0 did not wait.

**Cause.** The [confirmation of a stop](#stop-through-spare-while-members-train) recognized a
member by the one address in the generation's record, or by the generation of its process, which a
restart clears.

**Fix.** The record names up to eight members, spread over the host indices. A step needs all members, so
any one of them that is connected, or whose port is closed, confirms the stop. Whether the hung host has last
copies is [a separate check](exit-without-release.md#stopped-job-refuses-probed-member).

**Test.** `test_restarted_member_confirms_the_stop_while_the_first_one_hangs` and
`test_closed_port_of_any_member_confirms_the_stop` in `tests/cluster/test_stop_confirmation.py`.

**Costs and limits.** Heartbeats grow by up to seven addresses. With more than eight members, the stop still
waits if all named ones hang and all others have restarted.

<a id="stop-waits-for-reused-port"></a>

## `stop` waits for a reused port (open)

**Found by** an independent model-run test of the control plane.

**Symptom.** `stop` of a job that SIGTERM had ended exited with 75 at its timeout, while a job of another etcd used its address.

**Cause.** A restored backup can have an earlier run's outcome, so `are_members_cut_off` takes open ports for members that still train.

**Not fixed,** and not tried. The probe would have to ask the listener for its job. The check stays, because without it
`stop` exits with 0 while the job trains. These options were considered and not built:

- Comparing job IDs in the handshake. `stop` has no token, and the other job in the test had the same ID.
- Ignoring a listener that does not answer as an agent. A paused member does not answer either.
- A disk ID in the handshake, before authentication. It would fix the case, but changes every connection and discloses the ID.

**Test.** `test_unrelated_listener_at_a_member_address_does_not_delay_a_stop`, which is expected to fail. With a fix,
the two tests of listening members in its file need a listener that answers as an agent.
