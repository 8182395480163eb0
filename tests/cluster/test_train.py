"""`shardembed train` without faults."""

import datetime
import json
import os
import shutil
import signal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.errors import InvalidJobError
from tests.support.clusters import HIGH_PRIORITY_PREFIX, wait_until
from tests.support.jobs import DEFAULT_TABLES

SUMMARY_KEYS = {
    *("committed_step", "committed_samples", "model_digest", "stop_reason", "train_loss"),
    *("eval_auc", "eval_sample_count", "wall_seconds", "committed_samples_per_second"),
    *("step_seconds_p50", "step_seconds_p99", "exchange_wait_fraction", "messages_per_step"),
    *("exchange_bytes_per_sample", "commit_bytes_per_sample", "unique_row_fraction"),
    "recovery_count",
}


@pytest.mark.parametrize(("host_count", "worker_count"), [(1, 1), (3, 2), (4, 4)])
def test_500_steps_equal_the_reference(harness, host_count, worker_count):
    harness.write_job(
        100, training={"epochs": 5}, data={"shuffle": True}, commit={"interval_steps": 97}
    )
    summary = harness.check_result(harness.start_train(host_count, worker_count=worker_count))
    assert summary["committed_step"] == 500
    assert all(summary[key] is not None for key in SUMMARY_KEYS)
    assert summary["recovery_count"] == 0
    assert (summary["exchange_bytes_per_sample"] > 0) == (host_count > 1)
    assert len(harness.read_events("worker_started")) == host_count * worker_count
    assert len(harness.read_events("job_finished")) == host_count
    assert not harness.read_events("training_paused")


def test_commit_of_every_step(harness):
    harness.write_job(12, commit={"interval_steps": 1})
    harness.check_result(harness.start_train(3))
    steps = [event["step"] for event in harness.read_events("step_committed", host="host-1")]
    assert steps == list(range(13))


def test_resume_on_other_host_counts(harness):
    tables = [*DEFAULT_TABLES, {"name": "flag", "num_embeddings": 2, "embedding_dim": 8}]
    harness.write_job(20, tables=tables)
    for host_count, step, sharding in [(4, 5, "replicated"), (3, 10, "row_wise"), (1, 15, "auto")]:
        options = ("--set", f"training.max_steps={step}", "--set", f"plan.sharding={sharding}")
        summary = harness.start_train(host_count, *options).get_summary()
        assert (summary["committed_step"], summary["stop_reason"]) == (step, "max_steps")
    harness.check_result(harness.start_train(7))
    starts = harness.read_events("training_started", host="host-0")
    assert [(e["step"], e["host_count"]) for e in starts] == [(0, 4), (5, 3), (10, 1), (15, 7)]
    plans = sorted(harness.read_events("plan_chosen"), key=lambda event: event["time"])
    assert [plan["messages_per_step"] > 0 for plan in plans] == [True, True, False, True]


def test_finished_job_is_exported_again_without_training(harness):
    harness.write_job(4, training={"max_steps": 0})
    harness.check_result(harness.start_train(2))
    shutil.rmtree(harness.output_directory)
    assert harness.check_result(harness.start_train(1))["committed_step"] == 0


def test_uneven_files_and_a_last_batch_of_one_sample(harness):
    harness.write_job(
        sample_counts=(0, 1, 7, 1000), eval_sample_count=20, training={"batch_size": 19}
    )
    summary = harness.check_result(harness.start_train(2, worker_count=2))
    assert (summary["committed_samples"], summary["eval_sample_count"]) == (1008, 20)


@pytest.mark.parametrize("invalid_id", [10, -1, 2**63 - 1])
def test_invalid_id_ends_all_hosts_without_a_restart(harness, invalid_id):
    ids = [index % 10 for index in range(400)]
    ids[333] = invalid_id
    harness.write_job(
        tables=[{"name": "item", "num_embeddings": 10, "embedding_dim": 4}],
        train_data=[{"item": ids, "label": [0, 1] * 200}],
        dense_feature_count=0,
    )
    message = harness.start_train(4).wait_for_exit(2).stderr.splitlines()[-1]
    assert all(text in message for text in ("part-00000.parquet", "333", "item", str(invalid_id)))
    assert [event["exit_status"] for event in harness.read_events("agent_stopped")] == [2] * 4
    assert {event["generation"] for event in harness.read_events("training_started")} <= {1}


def test_tables_that_do_not_fit_are_refused(harness):
    harness.write_job(tables=[{"name": "item", "num_embeddings": 2**36, "embedding_dim": 128}])
    assert "hosts" in harness.start_train(2).wait_for_exit(2).stderr.splitlines()[-1]
    assert not harness.read_events("training_started")


def test_resume_with_other_arithmetic_or_data_is_refused(harness):
    harness.write_job(8)
    harness.start_train(2, "--set", "training.max_steps=4").wait_for_exit()
    command = harness.start_train(2, "--set", "optimizer.sparse.lr=0.5").wait_for_exit(2)
    assert "optimizer.sparse.lr" in command.stderr
    added_path = harness.job_path.parent / "train" / "part-00009.parquet"
    shutil.copy(added_path.with_name("part-00000.parquet"), added_path)
    assert added_path.name in harness.start_train(2).wait_for_exit(2).stderr
    added_path.unlink()
    harness.check_result(harness.start_train(2))


def test_warm_start_is_part_of_the_first_commit(harness, tmp_path):
    harness.write_job(6, optimizer={"sparse": {"name": "adam"}})
    harness.start_command(
        "reference", harness.job_path, "--output", tmp_path / "old"
    ).wait_for_exit()
    tables = [*DEFAULT_TABLES[:2], DEFAULT_TABLES[2] | {"num_embeddings": 30}]
    harness.write_job(
        8,
        tables=tables,
        optimizer={"sparse": {"name": "adam"}},
        warm_start={"path": str(tmp_path / "old")},
        data={"allow_repeated_files": True},
        training={"run_name": "second"},
    )
    assert harness.reference
    summary = harness.start_train(3, "--set", "training.max_steps=0").get_summary()
    assert any("tag" in line for line in summary["warm_start_report"])
    shutil.rmtree(tmp_path / "old")
    harness.check_result(harness.start_train(2))


@pytest.mark.parametrize("method", ["stop", "SIGTERM", "Ctrl-C"])
def test_stop_commits_first_and_resumes(harness, method):
    harness.write_job(200, commit={"interval_seconds": 600})
    harness.add_step_delay()
    command = harness.start_train(2)
    harness.wait_for_fault("delay")
    if method == "stop":
        harness.start_command("stop", "--state-dir", harness.state_directory).wait_for_exit()
    elif method == "SIGTERM":
        command.process.terminate()
    else:
        os.killpg(command.process.pid, signal.SIGINT)
    summary = command.get_summary(75)
    assert summary["stop_reason"] == ("stopped" if method == "stop" else "signal")
    assert 0 < summary["committed_step"] < 200
    assert summary["committed_step"] == harness.read_events("training_paused")[-1]["step"]
    assert not (harness.output_directory / "model.json").exists()
    harness.faults.release("delay")
    assert harness.check_result(harness.start_train(2))["recovery_count"] == 0
    assert harness.read_events("training_started")[-1]["step"] == summary["committed_step"]


def test_second_ctrl_c_exits_without_a_commit(harness):
    harness.write_job()
    harness.add_step_barrier(6)
    command = harness.start_train(2)
    harness.wait_for_fault("barrier")
    command.process.send_signal(signal.SIGINT)
    harness.wait_for_event("stop_requested")
    command.process.send_signal(signal.SIGINT)
    assert "without a final commit" in command.wait_for_exit(75).stderr


def test_deadline_exports_a_partial_model(harness):
    """A job cannot start after its deadline, so the first run commits a step without one."""
    harness.write_job(200)
    harness.add_step_delay()
    command = harness.start_train(2)
    harness.wait_for_event("step_committed")
    command.kill()
    deadline = datetime.datetime.now(datetime.UTC).isoformat()
    harness.write_job(
        200,
        training={"deadline": deadline, "stop_at_deadline": True, "deadline_reserve_seconds": 5},
    )
    summary = harness.start_train(2).get_summary()
    assert summary["stop_reason"] == "deadline"
    assert summary["committed_step"] < 200
    assert summary["model_digest"] in (harness.output_directory / "model.json").read_text()
    harness.check_history()


def test_status_names_a_slow_host_which_causes_no_recovery(harness):
    harness.write_job(400)
    harness.faults.add_rule("slow", "worker.gradients", "delay", is_repeated="process")
    command = harness.start_train(3)
    harness.wait_for_event("progress", lambda event: event["step"] >= 12)

    def get_status():
        status = harness.start_command("status", "--state-dir", harness.state_directory, "--json")
        return json.loads(status.wait_for_exit().stdout)

    [slow_worker] = harness.read_events("worker_started", pid=harness.faults.get_pid("slow"))
    status = get_status()
    assert status["slow_hosts"] == [slow_worker["host"]]
    assert (status["phase"], status["host_count"], status["step_count"]) == ("training", 3, 400)
    assert status["remaining_seconds"] > 0
    text = harness.start_command("status", "--state-dir", harness.state_directory).wait_for_exit()
    assert slow_worker["host"] in text.stdout
    watcher = harness.start_command(
        "status", "--state-dir", harness.state_directory, "--watch", "--json"
    )
    harness.faults.release("slow")
    assert harness.check_result(command)["recovery_count"] == 0
    assert watcher.get_summary()["committed_step"] == 400


def test_status_names_a_host_with_a_slow_reader(harness):
    # The delay applies to each read, so only small files make it longer than a step.
    harness.write_job(sample_counts=(16,) * 240)
    harness.faults.add_rule("slow", "input.read", "delay", is_repeated=True, host_index=1)
    command = harness.start_train(3)
    harness.wait_for_event("progress", lambda event: event["step"] >= 4)

    def get_slow_hosts():
        status = harness.start_command("status", "--state-dir", harness.state_directory, "--json")
        return json.loads(status.wait_for_exit().stdout)["slow_hosts"]

    assert wait_until(get_slow_hosts, "a slow host") == ["host-1"]
    handlers = {event["handler"] for event in harness.read_events("fault_handler_loaded")}
    assert handlers == {"tests.support.cluster_faults:handle_fault"}
    harness.faults.release("slow")
    assert harness.check_result(command)["recovery_count"] == 0


def test_python_api(harness):
    harness.write_job(6)
    job = shardembed.load_job(harness.job_path)
    with pytest.raises(InvalidJobError, match="hosts"):
        shardembed.train(job, hosts=0, state_dir=harness.state_directory)
    summary = shardembed.train(
        job, hosts=2, state_dir=harness.state_directory, output=harness.output_directory
    )
    assert summary["model_digest"] == harness.reference[0]["model_digest"]
    model = shardembed.load_model(harness.output_directory)
    assert model.read_rows("item", [0, 1]).shape == (2, 8)
    probabilities = model.predict(pq.read_table(harness.job_path.parent / "eval"))
    assert np.all((probabilities > 0) & (probabilities < 1))


def test_demo_learns(harness):
    summary = harness.start_command("demo").get_summary()
    assert summary["stop_reason"] == "completed"
    assert summary["eval_auc"] > 0.6


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("tc"), reason="needs root and iproute2")
def test_throttled_links_and_pinned_cores(harness):
    harness.write_job(8)
    harness.add_step_barrier(2)
    command = harness.start_train(2, "--link-bandwidth", "1gbit", "--pin-cores")
    harness.wait_for_fault("barrier")
    pids = [harness.get_agent_pid(name) for name in ("host-0", "host-1")]
    cores = sorted(os.sched_getaffinity(0))
    assert [os.sched_getaffinity(pid) for pid in pids] == [{cores[0]}, {cores[1]}]
    assert len({os.readlink(f"/proc/{pid}/ns/net") for pid in (*pids, os.getpid())}) == 3
    harness.faults.release("barrier")
    harness.check_result(command)


def test_timed_commits_go_to_commit_url_and_survive_the_loss_of_all_state(harness, tmp_path):
    harness.write_job(60, commit={"interval_seconds": 1, "url": str(tmp_path / "shared")})
    harness.add_step_delay()
    command = harness.start_train(2)
    commit = harness.wait_for_event("step_committed", lambda event: event["step"] > 0)
    command.kill()
    shutil.rmtree(harness.state_directory)
    harness.faults.release("delay")
    harness.check_result(harness.start_train(3))
    assert 60 > harness.read_events("training_started")[0]["step"] >= commit["step"]


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("tc"), reason="needs root and iproute2")
def test_changed_traffic_gets_a_new_plan_at_a_commit(harness):
    """The first plan suits the whole input. The first file lasts two minutes under it."""
    rng = np.random.default_rng(0)

    def draw_file(sample_count, id_count):
        ids = rng.integers(0, id_count, 8 * sample_count)
        bags = pa.ListArray.from_arrays(np.arange(0, len(ids) + 1, 8, dtype=np.int32), ids)
        return {"item": bags, "label": rng.integers(0, 2, sample_count)}

    harness.write_job(
        tables=[{"name": "item", "num_embeddings": 200_000, "embedding_dim": 64}],
        train_data=[draw_file(1_000_000, 50), draw_file(500_000, 200_000)],
        row_group_size=8192,
        dense_feature_count=0,
        training={"batch_size": 2048, "micro_batch_size": 256, "epochs": 1000},
        plan={"relocation": False},
        commit={"interval_steps": 50},
    )
    command = harness.start_train(
        2, "--link-bandwidth", "10mbit", command_prefix=HIGH_PRIORITY_PREFIX
    )
    assert "plan" in harness.wait_for_event("stop_requested")["reason"]
    assert harness.read_events("load_measured", has_drifted=True)
    start = harness.wait_for_event("training_started", generation=2)
    assert start["step"] == harness.read_events("training_paused")[0]["step"]
    harness.wait_for_event("step_committed", lambda event: event["step"] > start["step"])
    command.process.terminate()
    summary = command.get_summary(75)
    steps = f"training.max_steps={summary['committed_step']}"
    expected = harness.start_command("reference", harness.job_path, "--set", steps).get_summary()
    assert (summary["model_digest"], summary["recovery_count"]) == (expected["model_digest"], 0)
