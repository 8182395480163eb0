# Timeouts measured the wrong kind of progress

**Common cause.** Useful work without a counter was a stall, while replayed steps and unbounded waits restarted or
escaped a timeout.

**Current rule.** Each long operation advances an activity counter, and only new progress restarts the wait timeout. See
[failure-detection.md](../design/failure-detection.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="etcd-outage-ignores-wait-timeout"></a>

## An etcd outage never reached the wait timeout

**Found by** an independent model-run test of the control plane.

**Symptom.** No step ran and no agent exited, long after `--wait-timeout`.

**Cause.** The timeout was checked only between generations, and the next generation waited for etcd
without a limit.

**Fix.** A generation ends the job with 75 when it has waited for the store for the wait timeout while no
host advanced. A coordinator that has never read the store closes its term after the progress timeout, so
that its replies no longer keep the agents from their own timeout.

**Test.** `test_etcd_outage_that_blocks_the_steps_ends_at_the_wait_timeout` in
`tests/cluster/test_blocked_progress.py`.

<a id="export-cleanup-counts-as-stall"></a>

## Deleting an evicted export counted as a stall

**Found by** an independent model-run test of the external services.

**Symptom.** The job restored its shards four times, and exported twice.

**Cause.** Only the hosts' work counted as progress, and the coordinator deletes.

**Fix.** Each deletion advances a counter of the generation. They are still serial.

**Test.** `test_slow_deletion_of_an_evicted_export_is_no_stall` in `tests/cluster/test_rerun_publication.py`.

<a id="long-etcd-outage-stops-training"></a>

## A long etcd outage stopped training and discarded its steps

**Found by** an independent model-run test of faults under load.

**Symptom.** After the progress timeout the generation was ended as stalled, and 4,666 finished steps
were rolled back.

**Cause.** A commit that waited for etcd counted as a stalled commit, and a stall reloads all rows.

**Fix.** Time in which the driver waits for the store is no stall. No recovery could begin in it anyway.

**Test.** `test_etcd_outage_longer_than_the_progress_timeout_discards_no_step` in
`tests/cluster/test_blocked_progress.py`; the scenario `lose_etcd_for_long`.

**A wrong first version.** It excused every pending call to the store, so a coordinator whose own call hung was never
replaced. `test_coordinator_without_progress_is_replaced` showed that. A call is now excused for 10 s, and beyond
that only while calls keep failing and are repeated.

<a id="recurring-step-error-loops"></a>

## An error that recurred at one step never ended the job

**Found by** a model that read the project's records and the coordinator's rules.

**Symptom.** A job that rolled back at the same step each time replayed the steps before it forever, past
its wait timeout.

**Cause.** Every step restarted the wait timeout, and the timeout was checked only when the coordinator
had to wait.

**Fix.** After three failures without a new commit, steps up to the furthest failure are no progress.
`status` names the failure, and the timeout is also checked before each start.

An I/O error of the output was suspected to end a job as ten worker faults. It did not show: at every
write, fsync and rename of an export it is classified as an outage (`tests/cluster/test_output_errors.py`).

**Test.** `test_error_that_recurs_at_one_step_ends_at_the_wait_timeout` and
`test_job_that_rolls_back_at_the_same_step_each_time_ends` in `tests/cluster/test_blocked_progress.py`.

<a id="replica-fill-counts-as-stall"></a>

## A busy replica fill counted as a stall

**Found by** an independent model-run test of training and the planner.

**Symptom.** On a slow link, each generation ended at the progress timeout until its doubling sufficed.

**Cause.** Only finished tasks were activity, and none finished during the transfer.

**Fix.** [Each part](unplanned-memory.md#replica-fill-exceeds-planned-memory) finishes tasks, and received bytes
count as activity until the fill ends.

**Test.** `tests/training/test_replica_fill.py` bounds the parts. The rate-limited link was tried only
in the independent test that found the bug, which is not in this repository.

<a id="resume-in-large-compressed-file-stalls"></a>

## A job could not resume late in a large compressed file

**Found by** an independent model-run test of the input.

**Symptom.** Skipping to the committed row was declared a stall three times, and each recovery began at
byte 0.

**Cause.** Reads were no progress, could not be canceled, and fetched 64 KiB per request.

**Fix.** Every read of a block, batch or range raises the loader's activity counter, which heartbeats
carry, and ends if the loader is closed. That covers Parquet row groups, evaluation and the group column
too. Compressed text is fetched 4 MiB at a time.

**Test.** The tests of skipped blocks in `tests/data/test_s3_input.py`, and
`test_resume_skips_rows_for_longer_than_the_progress_timeout` in `tests/cluster/test_input_outages.py`.

**Notes.** The skip itself remains, because a compressed stream has no index.

<a id="short-outage-ends-long-listing"></a>

## A short outage ended a long listing

**Found by** an independent model-run test of the input.

**Symptom.** After a listing of 32 s with a wait timeout of 30 s, the first HTTP 503 ended the job.

**Cause.** The timeout counted from the start of the operation.

**Fix.** It counts from the first failure, and again from each failure at which the listing had come
further than ever.

**Test.** `tests/data/test_outage_timeout.py`.

**Notes.** Any activity between two failures would not do: every attempt searches the directories again,
so a file that always fails would be retried forever.

<a id="train-healthz-without-coordinator"></a>

## `/healthz` of `train` stayed 200 without a coordinator

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** All agents were suspended, and the answer was still 200 after 20 s.

**Cause.** The check was whether any status had ever been read.

**Fix.** It is the age of the status, which only a coordinator advances.

**Test.** `test_train_is_unhealthy_while_its_agents_are_suspended` in
`tests/cluster/test_train_reporting.py`.
