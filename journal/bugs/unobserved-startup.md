# An agent had no status or signal handling during its start

**Common cause.** Status, signals, stop requests and the wait timeout applied only once an agent had read its input and
joined the job.

**Current rule.** An agent joins before it reads the input. Earlier waits and failed starts are recorded, and the
launcher applies the wait timeout to restarts. See [agent-records.md](../design/agent-records.md) and
[operational-faults.md](../design/operational-faults.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="input-outage-at-launch-blocks-hand-over"></a>

## An agent that started during an input outage could not hand over its files

**Found by** a model's reading of the launch, and reproduced on real agents.

**Symptom.** S3 with the input was down, and three members restarted and then got SIGTERM. After 30 s the running spare
had no file, so the reported commit was lost. A spare that started during the outage could not take files either.

**Cause.** With dense features, `shardembed agent` read the input's schema before it opened its port or handled signals.

**Fix.** Only the workers need the schema. `WorkerLauncher` reads it and starts them, while the agent joins the job
as a starting host, as in an outage during the listing. An agent without workers no longer reads the input.

**Tests.** `test_agents_that_start_during_an_input_outage_hand_over_the_commit` in `tests/cluster/test_requests_at_launch.py`.
Two tests described an agent that had not joined. It now has a coordinator, so `/healthz` answers 200, and `stop` ends it with
75 instead of 4. Their former assertions moved to tests of an unreadable job file.

**Limit.** An agent that cannot read its job file still does not join.

<a id="launch-outage-not-in-metrics-or-etcd"></a>

## `/metrics`, `/healthz` and `status --etcd` did not show an outage at the launch

**Found by** an independent model-run test of the operator's tools.

**Symptom.** While `train` or an agent waited for storage at its launch, `--metrics-address` refused connections.
`status --etcd` said that etcd has no such job, or showed the previous run.

**Cause.** The server and the agent's records are created after the widths of dense vectors have been read from the input.

**Fix.** A server for the phase `waiting` has the address until then. From its first failure on, an agent stores the cause
under `startup-waits/`, with a lease. Only `status` reads these records, so elections and `stop` are unchanged.

**Test.** `test_metrics_and_etcd_answer_during_an_outage_at_the_launch` and the two tests after it, in
`tests/cluster/test_startup_status.py`.

**Cost.** A new kind of record in etcd. After the wait, the address is closed while the agent imports its libraries, as in
any start.

**Notes.** An agent now [joins the job before it reads the input](#input-outage-at-launch-blocks-hand-over), so it needs
that server and record only while it cannot read its job file.

<a id="launch-outage-not-in-status"></a>

## `status` did not name an outage of the input at the launch

**Found by** the fault campaign's scenario `lose_storage_at_start`.

**Symptom.** Agents and `train` that started during the outage waited and printed the cause. But `status --state-dir`
failed with "No agent has written a status", or showed the previous run as stopped.

**Cause.** The widths of dense vectors are read from the input before an agent exists, because its workers need them.
Only agents wrote a status. The same held while `train` waited for `commit.url` to choose its job ID.

**Fix.** `report_startup_waits` writes the cause each second, from the first failure on. It holds the directory's lock,
keeps the reported step of the previous status, and leaves the status of another job ID alone.

**Test.** `tests/cluster/test_startup_status.py`, and that scenario.

**Notes.** `status --etcd` needed [a new kind of record](#launch-outage-not-in-metrics-or-etcd).

<a id="read-only-state-disk-hangs-train"></a>

## `train` hung on a state disk that had become read-only

**Found by** an independent model-run test of the operator's tools.

**Symptom.** ext4 was remounted read-only after an error. `train` neither named the disk nor ended at the wait timeout.

**Cause.** The launcher's check of the disk knew only a lack of space, and [failed restarts](#train-restarts-failing-agent-forever) had no timeout.

**Fix.** That check also reports `EROFS` and `EIO`. Nothing can be written there, so `status` makes the same check once the
status file is old, and adds the result to "No agent has reported".

**Test.** `test_read_only_state_directory_is_named` covers the check. The whole case needs a loop device, and only the tester's script ran it.

<a id="sigterm-lost-as-container-process"></a>

## An agent that was process 1 ignored SIGTERM during an outage at its launch

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** an agent that trained after the outage, in a PID namespace like that of the Kubernetes example.
- **Cause.** An agent without commit files unblocked the signal and relied on its default action, which process 1 does not have.
- **Fix.** The signal stays blocked. A thread exits with status 75 once it is pending, also while a request blocks the main thread.
- **Test.** `test_sigterm_ends_the_first_process_of_a_container`.

<a id="status-omits-startup-failure"></a>

## `status` did not show that the agents had failed at their start

**Found by** an independent model-run test of the operator's tools.

**Symptom.** All agents exited with 2 for missing input. `status --state-dir` showed `waiting`, and then `stopped` without the cause.
`status --etcd` found no such job.

**Cause.** Such an error ends only the agent, and the final status omitted every outcome that does not end the job.

**Fix.** An agent that fails before it has prepared the job writes `failed` and the cause to its own state directory.

**Open.** `status --etcd` still lacks it. The error cannot be the job's outcome, because one host's missing mount would then end the
others. It needs a new record, and a rule for when that record is outdated. This was not built.

**Test.** `tests/cluster/test_startup_failure_status.py`, with an expected failure for `--etcd`.

<a id="status-stale-during-launch-outage"></a>

## `stop` did not reach a `train` run that waited for storage at its launch

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `stop` exited with 1, "has no running agent", and the run trained when the storage returned. `status` showed the previous
run, which [another fix](#launch-outage-not-in-status) ended.

**Cause.** Only agents read stop requests, under a job ID that a new directory does not have yet.

**Fix.** `train` locks the file `stop-request`. If no agent is registered, `stop` extends that file and waits for the lock. The
launcher treats that like SIGTERM. A process ID was rejected, because it is wrong in another container.

**Test.** `test_stop_ends_the_wait_for_storage_at_the_launch` and `test_stop_ends_failed_restarts`.

<a id="train-restarts-agents-after-startup-failure"></a>

## `train` restarted the agents of an invalid job

**Found by** two independent model-run tests of the fixes. No release has the bug.

**Symptom.** With a missing input file, `train` restarted its agents instead of exiting with 2, in 13 of 18 runs.

**Cause.** Since [an agent's status shows a start-up failure](#status-omits-startup-failure), the launcher could read the phase
`failed` before the agent's exit. It took every phase but three for a sign of training, after which errors are retried.

**Fix.** Agents of `train` do not write that phase, as before. A first fix only made the launcher ignore it as a sign of training.
It still reset the wait timeout of failing restarts, so `test_failed_restarts_end_at_the_wait_timeout` hung on a busy machine.

**Test.** `tests/cluster/test_launcher_startup_failure.py`.

<a id="train-restarts-failing-agent-forever"></a>

## `train` restarted an agent that could not start, without end

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The only agent was killed after the input had been deleted. `train` showed "training" and ignored
`--wait-timeout`. `status` said that no agent had reported, and nothing printed the agents' error.

**Cause.** After training had begun, the launcher discarded the outcome of an agent that ends only itself. The wait timeout
was left to the agents, and each restart reset it.

**Fix.** `AgentFailures` keeps each exit until that host works again. While the job waits or has no status, the launcher shows
and stores the cause. It ends the run when an agent exits with an error and the job has not worked for the wait timeout.
It also ends it after 5 exits of one agent, kills included, if the job has reached no new step in that time.

Ending at the first failed restart was rejected: a mount may return, and the other hosts may continue without that agent.

**Test.** `tests/launcher/test_agent_failures.py` and `tests/cluster/test_launcher_waits.py`.
