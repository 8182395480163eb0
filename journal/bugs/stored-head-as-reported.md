# A stored step was taken for the reported one

**Common cause.** `status`, `stop`, summaries and restarted agents took a step from a record that was unconfirmed,
outdated or of another run.

**Current rule.** A step is reported only after its head is durable, and heartbeats carry the highest reported step with
its run. See [commit-histories.md](../design/commit-histories.md#while-etcd-has-no-run).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="checker-rejects-unreported-head"></a>

## The fault campaign rejected a right resume after a change of `commit.url`

**Found by** two runs of the campaign's location scenarios: "only step 70 was reported as committed" before a
generation started at step 71.

**Cause.** The checker was wrong. All hosts were killed after the head of step 71 was stored, and before its report.
A resume normally reports such a head first, and the checker relied on that. But the job restarted with a new
`commit.url`, and a report promises that the URL alone restores the step. So the job rightly trained from step 71 and
first reported step 72. P1 and P5 allow this.

**Fix.** A scenario that changes the URL reads the head's step from etcd while no agent runs. Only that step may be
resumed without a report, and only after the change. A start below a reported step is still a violation.

**Option that lost.** Writing the whole model to the new URL before the first step would satisfy the old check, but
would delay each such resume and protect no reported step.

**Test.** `test_only_the_head_at_a_change_of_commit_url_may_be_resumed_without_a_report` in
`tests/fault_injection/test_record.py`. The scenario `add_commit_url_before_report` causes the case at a fault point.

<a id="early-signal-summary-omits-commit"></a>

## The summary after an early signal had no commit

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `train` or `agent` resumed a job and got a signal in its first seconds. Its summary had a null
`committed_step` and 0 `committed_samples`, although the job had commits. None was lost.

**Cause.** An agent that leaves without the coordinator's outcome builds its own summary. It used only
`confirmed_head`, which is unset until the agent's first generation.

**Fix.** It falls back to the reported head that it read from the metadata store at its start. If its status has a later
commit, from its event log or the coordinator, it reports that step and digest.

**Rejected.** The head on the disk: it is stored before it may be reported, and a read would block the main loop on a frozen disk.

**Cost.** The status lacks the commit's sample count, so `committed_samples` is then null.

An emptied metadata store has [its own fix](#early-stop-lowers-reported-commit).

**Limit.** The step is still null if only `commit.url` records the commit. No fix was built: the head there may be another job's,
which only a generation checks, and a signal must not wait for a URL that hangs.

**Test.** `tests/cluster/test_signal_summary.py`, with an expected failure for the limit.

<a id="early-stop-lowers-reported-commit"></a>

## After a restore of etcd, an early signal or `stop` lowered the reported commit

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Step 612 was reported, and etcd was restored to step 200. After SIGTERM or `stop` before the first generation, the
summaries, `status` and `stop` gave step 200, or null with an empty etcd. A spare so lost its only record of the reported step, and later committed step 0.

**Cause.** Before a generation the coordinator knew only etcd's head. Each agent copied its summary into the status file.

**Fix.** Heartbeats have the agent's reported commit, if it is [of the job's history](#stop-reports-step-of-another-run). `apply_latest_commit` raises
the summary of a stopped run to it, on the coordinator and on each agent. `stop` and `status --etcd` also read that summary.

**Tests.** `test_end_before_a_generation_keeps_the_reported_commit` and `test_stop_keeps_the_reported_step_of_a_spare` in
`tests/cluster/test_stop_with_stale_records.py`.

**Limit.** `stop` prints the backup's step if no agent that knows a later one has reached a coordinator.
It reads only etcd. `test_stop_without_agents_reports_the_step_after_the_backup` is an expected failure; no fix was tried.

<a id="repeated-retry-reports-lost-commit"></a>

## The second run of a retry that trained nothing reported a lost commit

**Found by** an independent model-run test of the operator's tools. A regression of the fix in [the spare's restart](merged-commit-chains.md#spare-restarts-job-after-etcd-loss).

**Symptom.** A night was retried in a new state directory, with "Nothing was trained". The same command then exited with 1:
"has seen step 100 reported as committed, but no reachable host has the head". Agents waited for the wait timeout.

**Cause.** The retry's final status has the step of the published export. An agent without a head took every step in its
status file for a report of its own job's commit.

**Fix.** `read_status_commit` counts a step only with its `commit_time`, which comes from a head. Omitting the step from
the final status was rejected: `status` would show less, and the files of 0.4.0 have it. An agent that starts after the
job's end takes that time from the stored head, so its report still counts.

**Test.** `tests/cluster/test_recorded_status_steps.py`.

<a id="restarted-spare-forgets-reported-step"></a>

## A spare forgot the reported step at its second restart

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After etcd was emptied, a restarted spare rightly waited for the members. After its exit at the wait timeout and
another restart, it trained from step 0, although it had seen step 600 reported.

**Cause.** Its only record is its status file. The first restart read the step, but overwrote the file without it.

**Fix.** `load_reported_commit` returns that commit, so the new status keeps it.

**Cost.** A restart no longer makes a spare give up that commit. Its state directory must be deleted, as the message says.

**Test.** `test_spare_keeps_the_reported_step_through_two_restarts`.

<a id="s3-outage-before-head-write"></a>

## `status` reported a head that never reached `commit.url`

Found by an independent model-run test of the commits.

**Symptom.** An S3 outage began between the manifest and the head. `status` showed step 306, and the job resumed
at 205 after the loss of its machine.

**Cause.** `status` showed the head in the metadata store, except during the generation that had proposed it.

**Fix.** The `reported_head` record of [this entry](#status-reports-unconfirmed-head), which is written only
after the URL has the head.

**Test.** `test_status_omits_a_head_that_has_not_reached_the_url`.

<a id="status-reports-unconfirmed-head"></a>

## `status` reported a head that only etcd had

Found by an independent model-run test of the control plane.

**Symptom.** The coordinator died after the compare-and-swap. `status` showed that step, etcd was emptied, and the
job resumed at an earlier one.

**Cause.** Four places took a stored head for a reported one: a new coordinator, `status` without a coordinator,
`stop`, and a restarted agent with a head on its own disk.

**Fix.** The coordinator writes `reported_head` to the metadata store after the hosts and the URL have the head, and
before any agent logs it. The first three read only that record. A restarted agent shows the last step that it logged.

**Rejected.** Letting a new coordinator store the head on the agents first does nothing for `status` without a
coordinator.

**Cost.** One more read and one more transaction of the metadata store per commit, and two reads per generation.

**Test.** `test_status_omits_a_head_that_only_etcd_has`.

<a id="step-committed-before-first-commit"></a>

## A resumed job logged the old head as `step_committed`

Found by an independent model-run test of the commits.

**Symptom.** A script removed the old machines at the new agent's first event, as the manual suggested. The commit
was still only on their disks.

**Cause.** An agent logged every head that its process had not seen.

**Fix.** The coordinator decides. A restored head is logged only if the members or the URL alone hold it with full
redundancy, or if no agent has logged its step. The manual now removes old machines with SIGTERM, after which they
stay until they are not needed.

**Wrong guess.** Never logging a restored head looked simpler. But a commit whose coordinator died just after the
commit point would then be trained on without any report.

**Test.** `test_resumed_job_logs_no_commit_that_needs_the_old_machine`.

<a id="stop-reports-backup-step-after-upgrade"></a>

## `stop` printed a backup's step for a job that 0.4.0 began

**Found by** an independent model-run test of the control plane.

**Symptom.** After a restore of etcd, `stop` before the first generation said step 200 instead of 583. No commit was lost.

**Cause.** Without a history ID, an agent cannot show that its later step belongs to the run in etcd.

**Failed attempt.** Trusting such a step made `stop` report another run's, and blocked the resume.

**Fix.** `is_same_run` requires evidence: equal `start_time` in both heads, the backup's step and digest in the agent's event log,
or a backup whose time is between the start and the last commit of the agent's run. An agent with a head of 0.4.0 that
joined after the backup [reads the start time from its manifest](#stop-reports-backup-step-on-replaced-host).

**Tests.** `test_stop_of_a_job_without_a_history_id_reports_a_later_step_than_the_backup`, which replaces an expected failure
with mocks, and `test_heads_without_a_history_id_need_evidence_of_one_run`.

<a id="stop-reports-backup-step-on-replaced-host"></a>

## `stop` printed a backup's step if the host had joined after the backup

**Found by** an independent model-run test of the cluster's fixes.

**Symptom.** A host of 0.4.0 was replaced after a backup of etcd. After its restore and the upgrade, `stop` before the first generation
said step 50 instead of 1,314. No commit was lost.

**Cause.** `is_same_run` had no [evidence](#stop-reports-backup-step-after-upgrade): a head of 0.4.0 has no start time, and the
host's event log did not have the backup's step.

**Fix.** `load_start_time` reads it from the manifest in the agent's state directory.

**Limit.** Only three hosts have the manifest, and those of releases before 0.4.0 have no start time. Without either, the agent sends the backup's step.

**Test.** `test_stop_reports_the_step_of_a_released_head_on_a_host_that_joined_after_the_backup` in
`tests/cluster/test_stop_with_stale_records.py`, with an expected failure for the limit.

<a id="stop-reports-step-of-another-run"></a>

## `stop` reported the step of a spare's unrelated run, and the job could not resume

**Found by** an independent model-run test of the cluster. 0.4.0 did not have this bug.

**Symptom.** The job had step 162, and a spare's disk step 696 of a run with another seed. A `stop` before the first generation
printed 696. A spare without a head stored that step in its status, and after `resume` it blocked every generation.

**Cause.** [An earlier fix](#early-stop-lowers-reported-commit) took the highest step of all heartbeats. Its filter needed a
head in etcd and different history IDs, so it failed with an empty etcd and with runs that 0.4.0 began.

**Fix.** A heartbeat exceeds etcd's head only with the same nonempty history ID. `select_latest_commit` takes the history of the
most recent head. No agent stores a step from another agent's heartbeat in its status.

A head also has a hash of the settings that no resume may change. An agent omits the step of a disk with another hash from its
heartbeats and its summary, and keeps it in its status file.

**Cost.** A field in the head. After a restore of etcd, `stop` prints the backup's step if only spares without a head know a later one.

**Tests.** `test_stop_does_not_adopt_the_step_of_another_run` and `test_stop_ignores_a_disk_with_other_settings` in
`tests/cluster/test_stop_with_stale_records.py`.

**Limits.** Heads of 0.4.0 have no hash, and it covers neither input, model code nor warm start (an expected failure of the second
test). An agent knows those only once its workers run, and a `stop` does not wait for that. The origin hash in `history_id` covers
them, but differs after changes that a resume accepts, so it would hide the job's own step.
