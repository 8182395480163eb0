# The process environment was assumed

**Common cause.** The code relied on a writable temporary directory, a recent library, a trusted working directory, a
routable host name or exclusive use of standard output.

**Current rule.** No single rule applies. Each dependency was removed or has a test without it. See
[worker-start.md](../design/worker-start.md) and [prediction.md](../design/prediction.md#several-cores) for the child
processes.

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="gate-needs-memfd-create"></a>

## The gate's scoring needed `os.memfd_create`

**Found by** reading the code. No release had this.

**Symptom.** With that function removed, as in a Python that was built against old headers, a night with a changed feature
raised AttributeError.

**Cause.** The [request in memory](#gate-needs-temporary-directory) did not use `create_memfd`, which calls the C library.

**Fix.** It does.

**Test.** `test_export_is_scored_by_a_python_without_memfd_create` in `tests/export/test_gate_inputs.py`.

<a id="gate-needs-temporary-directory"></a>

## The gate's scoring needed a temporary directory

**Found by** an independent model-run test of the operator's tools.

**Symptom.** On a read-only root file system, a night with a changed feature exited with 75.

**Cause.** The request to the scoring process was a temporary file.

**Fix.** It is a file in memory.

**Test.** `test_export_in_a_directory_is_scored_without_a_temporary_directory` in
`tests/export/test_gate_inputs.py`.

<a id="host-name-resolves-to-loopback"></a>

## The documented `--address` never trained with Debian's /etc/hosts

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** Three hosts with `--address "$(hostname):7700"` waited for good, without a cause.

**Cause.** Each resolved its own name to 127.0.1.1, listened there and published that address.

**Fix.** If a name other than `localhost` resolves to loopback and there is a token, the agent listens
on all interfaces and publishes the name. Names are resolved outside the event loop.

**Test.** `tests/transport/test_host_names.py`.

**Notes.** A refusal would be no fix, since the command is the manual's. Using the interface that leads
to etcd was rejected: it fails on the machine that also runs etcd. Without a token the agent stays on
loopback, as a job on one machine needs. Such a job with a token now listens on all interfaces too.

<a id="import-fails-on-torch-2-6"></a>

## `import-torchrec` raised on PyTorch 2.6

**Found by** an independent model-run test of models and scoring.

**Symptom.** Reading a checkpoint directory ended with a `TypeError`.

**Cause.** `torch.distributed.checkpoint.load` has the argument `no_dist` only in later releases.

**Fix.** It is not passed. Every supported release reads in one process if no process group exists.

**Test.** `test_directory_is_read_with_the_arguments_of_torch_2_6` in `tests/export/test_torchrec.py`.
It imposes the old signature on the installed release.

<a id="json-lines-interleave"></a>

## The summaries of two agents were joined in one line

**Found by** a run of CI.

**Symptom.** Two agents shared one standard output, and a line had both summaries.

**Cause**, by reading. On an unbuffered output, `print` writes the text and its newline separately.

**Fix.** One write has both.

**Test.** The Slurm test in `tests/export/test_examples.py`, which shows it only rarely.

<a id="model-prints-into-predictions"></a>

## A model's `print` landed in the predictions

**Found by** an independent model-run test of models and scoring.

**Symptom.** `predict` wrote more lines than rows to standard output, and `evaluate --json` was no JSON.

**Cause.** The scoring workers inherited standard output.

**Fix.** They send it to standard error, as the workers of training do. `export-serving` and `plan
--json` had the same fault.

**Test.** `test_what_a_model_prints_stays_out_of_the_results` in
`tests/export/test_prediction_files.py`.

<a id="scoring-executes-working-directory"></a>

## `evaluate` and `predict` executed files of the working directory

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** A script `tokenize.py` in the working directory ran, and both commands exited with status
1.

**Cause.** The scoring processes come from a fork server, which `multiprocessing` starts as `python -c`.
That puts the working directory first on `sys.path`.

**Fix.** The server and its resource tracker get `PYTHONSAFEPATH=1`.

**Test.** `tests/cli/test_working_directory.py`.

**Notes.** The five other child interpreters already had `-P` or `-I`. `python -m shardembed` has the
working directory on its path by the definition of `-m`; the `shardembed` program has not.

<a id="scoring-needs-temporary-directory"></a>

## `evaluate` and `predict` needed a temporary directory

**Found by** an independent model-run test of the operator's tools.

**Symptom.** On a read-only root file system, `evaluate` and `demo` ended in a traceback, and `predict` blamed its output.
Release 0.4.0 did the same.

**Cause.** The fork server of the scoring workers listens on a socket in the temporary directory.

**Fix.** If the server cannot start, the workers are spawned. `demo` exits with 2 and names `--directory`.

**Test.** `tests/cli/test_temporary_directory.py`.

**Notes.** `validate`, `inspect`, `verify`, `plan`, `train`, `export` and `report` worked. `export-serving` still exits
with 2 and names the cause, because `torch.export` needs that directory.

**Cost.** Without the server, each worker imports PyTorch.
