# An outcome did not identify the run that it ended

**Common cause.** An outcome or stop request was applied to another run, overwritten by a late agent, or not delivered.
Its readers could not tell different ends apart.

**Current rule.** An outcome has the hash of its settings and a nonce, superseded nonces are recorded, and the delivery
is repeated until the agent exits. See [operational-faults.md](../design/operational-faults.md#a-stop-outlives-the-run)
and [agent-records.md](../design/agent-records.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="agent-rerun-ignores-raw-outputs"></a>

## Finished agents ignored a corrected `model.raw_outputs`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** They exited with 0 and kept the old export.

**Cause.** The setting was in neither part of the fingerprint that marks a job as complete.

**Fix.** It is one of the run settings, so hosts must also agree on it.

**Test.** `test_finished_agent_exports_again_with_corrected_raw_outputs` in
`tests/cluster/test_rerun_publication.py`.

<a id="late-agent-after-deadline"></a>

## A late agent turned a finished or failed job into a stopped one

**Found by** an independent model-run test of the control plane.

**Symptom.** An agent that started after a deadline had ended its job waited for other hosts, exited with
75 and replaced the outcome. So did one after a failed job, and one with `--workers 0` never got the
outcome.

**Cause.** Only the outcome of a job that had reached its last step had a fingerprint, and only an agent
with workers could compute that.

**Fix.** Every outcome has a hash of the settings, which include the deadline
(`cluster/common/late_agents.py`). The result of a deadline is final while that hash is equal. An agent
without workers takes the outcome of a finished job if no coordinator appears for 20 s. A failed job is
tried again, since its cause may be gone; if that run times out before it trains, it ends with the stored
failure.

**Test.** `test_late_agent_gets_the_result_of_a_deadline`,
`test_late_agents_leave_a_finished_job_finished` and `test_late_agent_leaves_a_failed_job_failed` in
`tests/cluster/test_run_outcomes.py`.

**Notes.** A lone late agent of a failed job still waits for the wait timeout, as it cannot be told from
the first host of a retry.

<a id="late-agent-overwrites-outcome"></a>

## SIGTERM to a late agent replaced the outcome of a finished job

**Found by** an independent model-run test of the control plane.

**Symptom.** `status` changed from "finished" to "stopped: All hosts received a signal".

**Cause.** An agent is elected before it has listed the input and so can compare the stored outcome. The
end of its term was stored as the end of a run.

**Fix.** A term that began no generation, and in which no agent found work to do, leaves a finished or
failed outcome in the store.

**Test.** `test_late_agents_leave_a_finished_job_finished` in `tests/cluster/test_run_outcomes.py`.

<a id="replaced-coordinator-drops-outcome"></a>

## A replaced coordinator ignored the job's outcome

**Found by** an independent model-run test of the core.

**Symptom.** The coordinator froze, and `stop` ended the job. When it continued, its agent sometimes waited for a coordinator
instead of exiting.

**Cause.** An agent ignores the stored outcome while its own coordinator stores or serves one, since that coordinator ends the
agent afterward. A fenced coordinator does not. `Membership` delivered the stored outcome only once.

**Fix.** `Membership` repeats the delivery until the agent ends, as heartbeat replies do.

**Test.** `tests/cluster/test_outcome_redelivery.py`.

<a id="report-invents-fault"></a>

## `report` listed a fault between two finished runs

**Found by** an independent model-run test of the operator's tools. 0.4.0 has the bug.

**Symptom.** A finished job was continued with more epochs. The page listed "all agents ended without an event".

**Cause.** `get_interruptions` took two starts without a pause between them for a crash, and ignored `job_finished`.

**Fix.** No pause is inferred if the job finished between the starts.

**Test.** `test_continuation_of_a_finished_job_is_no_interruption` in `tests/cli/test_report.py`.

<a id="restored-etcd-replays-old-outcome"></a>

## A restored etcd ended a running job with an old outcome

**Found by** an independent model-run test of recovery.

**Symptom.** After a backup of a finished run was restored, the agents of a later run exited with 0 as
"finished" at step 327 of 1,000,000.

**Cause.** An agent accepted every stored outcome except the one that it had seen at its start.

**Fix.** Each transaction that replaces or deletes an outcome or a stop request adds its nonce to the
record `superseded`. Agents remember those nonces, also in `superseded.txt` of their state directory,
`read_state` ignores records that have one, and the coordinator deletes them.

**Test.** `test_backup_of_an_ended_run_does_not_end_a_later_one` and
`test_agent_ignores_the_restored_records_of_all_earlier_runs` in `tests/cluster/test_run_outcomes.py`.

**Notes.** A generation number in the outcome was considered first. It cannot order two runs of which the
second began no generation, nor tell a restored stop request from one made just after the restore. Costs:
a new record in etcd, which keeps the last 256 nonces, and a new file. A record that release 0.4.0
superseded is not recognized, nor is any by an agent with a new state directory that first reads etcd
after the restore.

<a id="restored-etcd-replays-old-stop"></a>

## A restored etcd stopped a resumed job again

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A backup taken between `stop` and `resume` was restored. All agents exited with 75, and
restarted ones with 4.

**Cause.** The stop request was empty, and `resume` left no trace outside etcd.

**Fix.** A request has a nonce, which `resume` [records as
superseded](#restored-etcd-replays-old-outcome). An empty request of an earlier release is
identified by its revision.

**Test.** `test_backup_of_an_ended_run_does_not_end_a_later_one[stop]` in
`tests/cluster/test_run_outcomes.py`, in which the agent also restarts while etcd is down.

<a id="signal-to-a-spare-ends-job"></a>

## SIGTERM to a spare ended the job of absent members

**Found by** a model's reading of the exit rules, and then reproduced with two agents.

**Symptom.** A spare was elected while the member did not reach etcd, and got SIGTERM. It stored "All hosts
received a signal". The member read that, exited with 75 and discarded its uncommitted steps.

**Cause.** A coordinator knows only the agents that have a lease or send it heartbeats.

**Fix.** An agent with workers and without a signal disproves that outcome, so it deletes it and continues. A
supervisor's restart would have had the same effect, but without the steps.

**Test.** `tests/cluster/test_signal_to_a_spare.py`.

**Notes.** Probing the members first, as for `stop`, was rejected: the spare cannot wait beyond its notice.
Until the member returns, `status` shows a stopped job.

<a id="slurm-script-hides-withheld-model"></a>

## The Slurm example exited with 0 for a withheld model

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One node was killed and the model was withheld. The script exited with 0.

**Cause.** `srun` returns the highest status, which hid the 3, and the summary of a withheld model
looked like that of a published one.

**Fix.** That summary has `is_withheld`, and the script tests it.

**Test.** `test_slurm_script_reports_a_withheld_model_although_a_node_was_lost` in
`tests/export/test_examples.py`.

**Notes.** A wrapper that records each task's status was rejected: it would have to forward SIGTERM, and
a second signal ends an agent without a hand-over.

<a id="stop-of-extended-job-reports-finished"></a>

## `stop` of a starting run reported the end of the previous one

**Found by** an independent model-run review of hand-overs, outcomes and `stop`.

**Symptom.** A finished job was started again with a larger `max_steps`. `stop` before the workers were
ready exited with 1, "The job finished", and `status` showed "finished" while the agents exited with 75.

**Cause.** The fix for [late agents](#late-agent-overwrites-outcome) kept the stored outcome whenever
no agent was ready, even if the settings differed. No release had this.

**Fix.** An outcome of other settings is replaced. With equal settings the input may still have changed, so
the stop waits for the listing (`cluster/coordinator/hosts/stop_confirmation.py`): the job is then either stopped,
or really finished.

**Test.** `test_stop_of_a_starting_run_after_a_finished_one` and `test_outcome_of_other_settings_is_replaced`
in `tests/cluster/test_stop_confirmation.py`.

**Notes.** That `stop` takes as long as the agents' startup. SIGTERM does not wait: before the listing it
leaves "finished" if only the input changed, and stores "stopped" if any setting did, a deadline included.
