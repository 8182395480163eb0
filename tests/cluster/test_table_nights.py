"""Which commit at `commit.url` and which snapshot the next command on a table gets."""

import datetime
import os
import shutil
import signal

import numpy as np
import pyarrow as pa
import pytest

from shardembed.export.publishing.rollback import restore_previous_export
from tests.support.candidates import read_index
from tests.support.clusters import wait_until
from tests.support.exports import run_command
from tests.support.nights import JobSequence, draw_columns
from tests.support.warehouse import create_table


def draw_rows(seed, row_count):
    return pa.table(draw_columns(np.random.default_rng(seed), row_count))


def write_table_job(harness, monkeypatch, table_format, **sections):
    """Return the writer of the table, which is empty."""
    directory, schema = harness.directory, draw_rows(0, 1).schema
    writer = create_table(table_format, directory / "table", schema, (), directory, monkeypatch)
    data, commit = {"train": writer.source, "eval": None}, {"url": "commits", "interval_steps": 4}
    harness.job_path = JobSequence(directory).write_job(data=data, commit=commit, **sections)
    return writer


def build_deadline_settings():
    deadline = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)
    text = deadline.isoformat(timespec="seconds")
    return {"deadline": text, "stop_at_deadline": True, "deadline_reserve_seconds": 5}


@pytest.mark.parametrize("run_name", [None, "constant"])
def test_night_after_a_deadline_stop_trains_the_current_snapshot(harness, monkeypatch, run_name):
    training = build_deadline_settings() | {"run_name": run_name}
    writer = write_table_job(harness, monkeypatch, "delta", training=training)
    writer.append_rows(draw_rows(1, 12_800))
    harness.faults.add_rule("deadline", "cluster.step", "reach_deadline", step=2)
    harness.add_step_delay()
    assert harness.start_train(1).get_summary()["stop_reason"] == "deadline"
    harness.faults.release("delay")
    writer.load_table().delete()
    writer.append_rows(draw_rows(2, 300))
    shutil.rmtree(harness.state_directory)
    summary = harness.start_train(1).get_summary()
    assert (summary["stop_reason"], summary["committed_samples"]) == ("completed", 300)
    assert read_index(harness.output_directory).progress.sample_count == 300


def test_new_state_directory_is_not_bound_to_an_expired_snapshot(harness, monkeypatch):
    writer = write_table_job(harness, monkeypatch, "iceberg")
    writer.append_rows(draw_rows(1, 300))
    expected_digest = harness.start_train(1).get_summary()["model_digest"]
    writer.append_rows(draw_rows(2, 1)[:0])
    writer.expire_snapshots()
    shutil.rmtree(harness.state_directory)
    assert harness.start_train(1).get_summary()["model_digest"] == expected_digest


def test_killed_launch_pins_no_snapshot(harness, monkeypatch):
    writer = write_table_job(harness, monkeypatch, "delta")
    writer.append_rows(draw_rows(1, 100))
    harness.faults.add_rule("planning", "cluster.phase", "block", phase="planning")
    command = harness.start_train(1)
    harness.wait_for_fault("planning")
    command.kill()
    harness.faults.release("planning")
    writer.append_rows(draw_rows(2, 200))
    assert harness.start_train(1).get_summary()["committed_samples"] == 300


def test_deadline_does_not_turn_the_warm_start_into_a_result(harness):
    """The only commit is that of step 0, whose digest is that of the published model."""
    nights = JobSequence(harness.directory, export={"max_log_loss_increase": "off"})
    nights.run_night(sample_count=256)
    previous_digest = nights.read_published_digest()
    harness.job_path = nights.write_job(sample_count=30_000, training=build_deadline_settings())
    harness.add_step_barrier(2)
    command = harness.start_train(1, "--set=commit.interval_steps=1000")
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=0)
    command.kill()
    harness.faults.release("barrier")
    harness.add_step_delay()
    summary = harness.start_train(1, "--set=training.deadline_reserve_seconds=1e6").get_summary()
    assert summary["stop_reason"] == "deadline"
    assert previous_digest != summary["model_digest"] == nights.read_published_digest()


def test_refused_launch_does_not_hide_the_commit_at_the_url(harness):
    harness.write_job(8, commit={"url": str(harness.directory / "url"), "interval_steps": 4})
    harness.start_train(1, "--set=training.max_steps=4").wait_for_exit()
    shutil.rmtree(harness.state_directory)
    harness.start_train(1, "--set=data.label=clicks").wait_for_exit(2)
    harness.check_result(harness.start_train(1))
    assert harness.read_events("training_started")[0]["step"] == 4


def test_new_name_does_not_publish_the_withdrawn_snapshot_again(harness, etcd, monkeypatch):
    writer = write_table_job(harness, monkeypatch, "delta")
    writer.append_rows(draw_rows(1, 256))
    run_command("reference", harness.job_path, "--set=seed=2", "--output", harness.output_directory)
    harness.start_agent("a", etcd, 1, "--set=training.run_name=day").wait_for_exit()
    expected = restore_previous_export(harness.output_directory)["model_digest"]
    writer.load_table().delete()
    writer.append_rows(draw_rows(2, 300))
    agent = harness.start_agent("b", etcd, 1, "--set=training.run_name=corrected")
    assert "new --job-id" in " ".join(agent.wait_for_exit(2).stderr.split())
    assert read_index(harness.output_directory).model_digest == expected


def test_accepted_name_is_not_refused_at_a_recovery(harness, etcd, monkeypatch):
    writer = write_table_job(harness, monkeypatch, "delta")
    writer.append_rows(draw_rows(1, 1280))
    options = ("--set=training.run_name=day", "--set=training.max_steps=2")
    harness.start_agent("a", etcd, 1, *options).wait_for_exit()
    harness.faults.add_rule("step", "worker.gradients", "block", step=6)
    options = ("--set=training.run_name=corrected", "--set=commit.interval_steps=1000")
    agent = harness.start_agent("a", etcd, 1, *options)
    process_id = harness.wait_for_fault("step")
    wait_until(lambda: harness.read_events("step_committed", step=2)[1:], "the new name's commit")
    writer.append_rows(draw_rows(2, 300))
    os.kill(process_id, signal.SIGKILL)
    assert agent.get_summary()["committed_samples"] == 1280
    assert read_index(harness.output_directory).provenance.run_name == "corrected"
