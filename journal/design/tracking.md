# Tracking runs in MLflow

## Problem

Teams compare nightly runs in MLflow. A job has many processes, its coordinator changes, and it is resumed, but it must
appear as one run, and an unreachable server must not stop it.

## Options

Only the last was built, so there are no measurements of the others.

| Option | Verdict |
|---|---|
| The launcher logs | A job of agents has no launcher |
| The MLflow run's ID is stored in the commit head | It changes a stored record, and the first commit would wait for the server |
| The agent that is the coordinator logs its status from a thread, and finds the run by a tag with the run ID | Chosen. A later coordinator and a resume find the same run without any stored state |

MLflow cannot change a parameter, so the parameters are only the settings that a resume cannot change. An error is a
warning, once per message, and an agent's exit waits at most 20 s for the server. Training metrics of an outage are not
sent later.

## Details of the implementation in 0.5.0

### Monitoring

`--metrics-address HOST:PORT` serves the values of `status` as Prometheus metrics.

Each agent appends JSON lines to `events.jsonl` in its state directory, each with `event` and `time`
in Unix seconds. `shardembed report` turns them into an HTML page.

| Event | Fields |
|---|---|
| `shards_preloaded` | The `load_seconds` of a load before its generation: on a joining host, a spare, or a member after a restart |
| `files_handed_over` | On the coordinator: the `names` of the leaving hosts, `copied_bytes`, `seconds` |
| `fault_handler_loaded` | `handler`: the value of `SHARDEMBED_FAULT_HANDLER`, which only fault tests should set |
| `shards_restored` | This host's `connect_seconds`, `load_seconds` and `setup_seconds` in a restore. `is_resumed` is true if the rows stayed in memory, and `is_local_snapshot` if a local snapshot was loaded |
| `tables_measured` | `step`, and the `dynamic_tables`. The coordinator logs it when training ends or is stopped |
| `input_measured` | `step`, and the `statistics` of all labels and features. The coordinator logs it when training ends or is stopped |
| `first_step_finished` | `step_seconds` of a generation's first step |
| `slow_step_finished` | `step` and `step_seconds` of a step that took 1 s more than the mean of the previous 32 |
| `local_snapshot_ended` | This host's `step`, `byte_count` and `write_seconds`. `is_stored` is false if the disk is full or has failed |
| `local_snapshot_cost` | On host 0, the `cost_seconds` of one local snapshot |
| `commit_cost` | On host 0, the steps between two snapshots. `busy_step_count`, `busy_seconds` and `longest_busy_step_seconds` cover those during a commit, the same fields with `idle` the others. `blocked_seconds` is the time that steps waited for the commit, and `cost_seconds` the estimate that sets the automatic interval |
| `input_listed` | `file_count`, `opened_file_count` (by this host), `seconds` |
| `generation_adopted` | On a new coordinator, when it has taken over the running `generation` |
| `plan_reviewed` | On the coordinator only, after a search or before a change: the measured `step_seconds`; `cpu_factor` and `byte_factor`, which correct the calibration; `min_link_factor`, the slowest link's rate relative to the median; and `is_changed` if another plan follows |
| `load_measured` | On the coordinator only, at a commit: the busiest host's lookups, requests, served rows and updated rows relative to the mean, `total_imbalance` for their sum, and `has_drifted` if they differ from the prediction |
