# Errors were assigned to the wrong class

**Common cause.** The exception type at the point of failure decided between invalid input, a host's fault and an
outage. Transient failures ended jobs, or were stored as results.

**Current rule.** The exception chain is classified where an exit status or a recovery is chosen. Outages and host
faults are retried until the wait timeout. See
[operational-faults.md](../design/operational-faults.md#an-outage-is-recognized-by-its-cause) and
[agent-records.md](../design/agent-records.md#failures).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="allocation-failure-ends-job"></a>

## A failed allocation of PyTorch on one host ended the job

**Found by** an independent model-run test of the core.

**Symptom.** One of four members had a memory limit under which `torch.empty` failed in the forward pass. All agents exited with 2.
With the same allocation in NumPy, the others continued.

**Cause.** PyTorch raises RuntimeError instead of MemoryError, so `report_model_errors` took it for a defect of the model.

**Fix.** It raises `ModelAllocationError`, which a generation classifies as a host fault. Outside a generation, as in `validate`
or at an agent's start, the status is still 2.

**Cost.** An allocation that fails on every host now ends the job only after repeated attempts, like any other worker fault.

**Test.** `tests/cluster/test_allocation_failures.py`.

<a id="commit-url-read-error-ends-job"></a>

## EIO at `commit.url` ended the job

Found by an independent model-run test of the external services.

**Symptom.** `train` exited with status 1 after three attempts, instead of waiting for the storage.

**Cause.** The reader tries every piece of a file, and kept only the text of each error, so the errno was lost.

**Fix.** It chains an outage among those errors. Such a read no longer marks the piece at the URL as corrupt.

**Test.** `test_read_error_at_the_url_is_an_outage`.

<a id="disconnected-input-mount-ends-job"></a>

## A restart of a FUSE mount ended the job

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** The daemon of the input mount was restarted during training, and the job ended with status
2.

**Cause.** `outages.py` knew only `EIO`, `ESTALE` and `ETIMEDOUT`. A mount without its daemon reports
`ENOTCONN`, and `ECONNABORTED` for a read that was in progress.

**Fix.** `is_outage` accepts the error numbers of a lost connection.

**Test.** `tests/data/test_outage_classification.py`.

**Notes.** A socket to another host reports the same numbers, and a lost host is no outage of storage.
So they do not count in a chain that contains a `PeerError`. `ECONNREFUSED` is left out: it is the
ordinary error of a wrong address.

<a id="etcd-not-capable-ends-agents"></a>

## A transient reply of etcd 3.6 ended all agents

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** "etcdserver: not capable" with the code of etcd 3.6, sent by a proxy, ended all agents with
status 2.

**Cause.** Every `FAILED_PRECONDITION` was taken for wrong settings.

**Fix.** That message moves on to the next endpoint. After a client has written once, its settings are
proven, and any refusal but a denied permission is an outage: named, and retried until the wait timeout.

**Test.** `test_refusal_is_final_only_before_the_first_write` in `tests/metadata/test_etcd_changes.py`.

**Notes.** No etcd 3.6 was run; the test supplies the replies.

<a id="input-outage-during-statistics-sampling"></a>

## An outage during the planner's sampling blocked the job

**Found by** an independent model-run test of the input.

**Symptom.** After 8 s of HTTP 503, the job sent no further request and exited with 75 at the wait
timeout.

**Cause.** The coordinator kept the failed future of `collect_statistics`, and raised its error in every
generation.

**Fix.** A generation that finds a failed future starts another one.

**Test.** `tests/cluster/test_input_outages.py`.

<a id="killed-baseline-scorer-withholds-model"></a>

## One killed scoring process withheld a good model for good

**Found by** an independent model-run test of models and scoring.

**Symptom.** The job trained to its end and exited with status 3, and so did each rerun.

**Cause.** That of [the opposite result](#killed-scorer-publishes-worse-model): the commits
stored the kill as a property of the export.

**Fix.** The process is started again, and its failure is never stored.

**Test.** `test_failed_scoring_process_is_retried` and `test_job_does_not_start_without_the_scores`
in `tests/export/test_gate_comparability.py`, and `tests/cluster/test_gate_baseline.py`.

<a id="killed-scorer-publishes-worse-model"></a>

## One killed scoring process let a worse model pass

**Found by** an independent model-run test of exports.

**Symptom.** After one SIGKILL, a log loss of 0.5495 replaced one of 0.4920.

**Cause.** The exit status was stored as a reason why the export cannot be scored. The gate then
used metrics of other data.

**Fix.** A scoring process without a result is started again, up to three times. Then the generation
fails, or the job if the process raised an exception, and no baseline is stored. Exhausted memory,
descriptors or disk space count as such a failure, and an export that was replaced meanwhile
restarts the generation.

**Test.** `test_failed_scoring_process_is_retried` and `test_job_does_not_start_without_the_scores`
in `tests/export/test_gate_comparability.py`, and `tests/cluster/test_gate_baseline.py`.

**Notes.** A host on which the process always fails now stops the job before training, unless the
gate is off.

<a id="metrics-port-reset-prints-traceback"></a>

## A TCP health check printed a traceback

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** Each connection to the metrics port that ended with a reset printed one.

**Cause.** `socketserver` prints every exception of a handler.

**Fix.** The handler ignores `ConnectionError`. Other exceptions are still printed.

**Test.** `tests/cli/test_monitoring_server.py`.

<a id="s3-request-timeout-is-no-outage"></a>

## HTTP status 408 of S3 ended the job

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** A gateway answered 408, and the job ended with status 2 instead of retrying.

**Cause.** The statuses of an outage were listed twice, for Arrow's messages and for boto3's responses.
Both lists lacked 408.

**Fix.** One list, `OUTAGE_HTTP_STATUSES`, serves both clients.

**Test.** `tests/data/test_outage_classification.py` sends each status to both clients from a local
server.

<a id="train-raises-job-error-for-invalid-row"></a>

## `train` raised InvalidJobError for an invalid row

**Found by** a model that read the project's records and the coordinator's rules.

**Symptom.** The Python API documents InvalidInputError.

**Cause.** The outcome carried only exit status 2, which both types have.

**Fix.** Failures and outcomes say whether the error was one of the input.

**Test.** `test_python_train_raises_the_documented_error_for_an_invalid_row` in
`tests/cluster/test_run_outcomes.py`.

**Notes.** A program that caught only InvalidJobError for such a row must catch the documented type.

<a id="two-failing-hosts-end-job"></a>

## Two hosts with failing workers ended the job

**Found by** an independent model-run test of the core.

**Symptom.** On two of five members, each new worker was killed. All agents exited with 1: "Training failed 10 times at the same step".
One such member was left out instead.

**Cause.** The limit of ten faults is for the whole job, but each host had five faults before its first back-off.
Without a step between the faults, that back-off also ended before the next attempt was due.

**Fix.** From the sixth fault at one step, all hosts that had a fault there back off together, so the next generation has none of them.
The back-off counts from the time at which that generation is due.

**Cost.** A fault that the job causes on all hosts ends it up to 32 s later.

**Limit.** Each generation attributes its fault to one host. A job still ends if each of its last attempts finds another failing host.

**Test.** `tests/cluster/test_several_failing_hosts.py`. Its expected failure for the limit shows only the decision, without agents.

<a id="verify-reports-outage-as-corruption"></a>

## `verify` reported an outage of S3 as corruption

- **Found by** an independent model-run test of the operator's tools. Release 0.4.0 has it too.
- **Showed as** status 1 and "3 of its 2 files are missing or corrupt" for an intact commit, after 2 s of status 503.
- **Cause.** `verify_commit` listed every read error as a problem. The total in the message omitted the heads.
- **Fix.** An outage ends the command with status 75. EIO in a state directory remains a problem, because that piece is lost.
  The message has no total.
- **Tests.** `test_outage_of_the_url_is_not_corruption` and `test_read_error_of_a_state_directory_is_a_problem`.
