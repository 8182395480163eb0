"""A job trains one snapshot, although its table changes while its hosts start, fail and resume."""

import contextlib
import shutil

import pyarrow.parquet as pq
import pytest

from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.metadata.etcd import EtcdStore
from tests.support.clusters import JOB_ID, wait_until
from tests.support.jobs import format_toml_value
from tests.support.s3 import start_s3
from tests.support.warehouse import create_table


@pytest.fixture
def table_url(request, tmp_path):
    if getattr(request, "param", "local") == "local":
        yield tmp_path / "table"
        return
    with start_s3(tmp_path / "s3") as bucket_url:
        yield f"{bucket_url}/warehouse"


@pytest.fixture(params=["delta", "iceberg"])
def writer(request, harness, table_url, tmp_path, monkeypatch):
    """The table has the rows of the job's plain files, from which the reference trains."""
    harness.write_job(step_count=16)
    tables = [pq.read_table(path) for path in sorted(harness.job_path.parent.glob("train/*"))]
    writer = create_table(request.param, table_url, tables[0].schema, (), tmp_path, monkeypatch)
    for rows in tables:
        writer.append_rows(rows)
    writer.options = ("--set", f"data.train={format_toml_value(writer.source)}")
    return writer


def change_table(writer):
    writer.append_rows(writer.read_rows()[:50])
    writer.compact_files()


@pytest.mark.parametrize("table_url", ["local", "s3"], indirect=True)
def test_resume_with_only_the_commit_url_keeps_the_snapshot(harness, writer, tmp_path):
    options = (*writer.options, "--set", f"commit.url={tmp_path / 'commits'}")
    harness.add_step_barrier(9)
    command = harness.start_train(2, *options)
    harness.wait_for_event("step_committed", step=8)
    command.kill()
    harness.faults.release("barrier")
    change_table(writer)
    shutil.rmtree(harness.state_directory)
    harness.check_result(harness.start_train(1, *options))
    assert harness.read_events("training_started")[0]["step"] == 8

    table_argument = format_toml_value(writer.source | {"filter": "label = 1"})
    output_path = tmp_path / "scores.parquet"
    arguments = ("predict", harness.output_directory, table_argument, "--output", output_path)
    harness.start_command(*arguments).wait_for_exit()
    assert pq.read_metadata(output_path).num_rows == writer.read_rows("label = 1").num_rows


@pytest.mark.parametrize("writer", ["iceberg"], indirect=True)
def test_gated_night_can_be_repeated_after_a_table_change(harness, writer):
    harness.start_train(1, "--set", "training.max_steps=0").wait_for_exit()
    shutil.rmtree(harness.state_directory)
    settings = [
        f"warm_start.path={harness.output_directory}",
        f"data.eval={format_toml_value(writer.source)}",
        "export.max_log_loss_increase=10",
    ]
    options = [part for each in settings for part in ("--set", each)]
    summary = harness.start_train(1, *options).get_summary()
    assert summary["warm_start_metrics"]
    change_table(writer)
    assert harness.start_train(2, *options).get_summary()["model_digest"] == summary["model_digest"]


def test_agents_that_start_at_different_times_agree(harness, writer, etcd):
    first_agent = harness.start_agent("a", etcd, 2, *writer.options)
    harness.wait_for_event("input_listed", host="a")
    change_table(writer)
    harness.add_step_barrier(9)
    second_agent = harness.start_agent("b", etcd, 2, *writer.options)
    harness.wait_for_event("step_committed", step=8)
    first_agent.kill()
    second_agent.kill()
    harness.faults.release("barrier")
    change_table(writer)
    agents = [harness.start_agent(name, etcd, 2, *writer.options) for name in "cab"]
    harness.check_result(agents[1])


@pytest.mark.parametrize("writer", ["delta"], indirect=True)
def test_launch_before_the_rows_arrive_pins_nothing(harness, writer):
    rows = writer.read_rows()
    writer.load_table().delete()
    assert "no train samples" in harness.start_train(1, *writer.options).wait_for_exit(2).stderr
    writer.append_rows(rows)
    summary = harness.start_train(1, *writer.options).get_summary()
    assert summary["committed_samples"] == rows.num_rows


@pytest.mark.parametrize("writer", ["delta"], indirect=True)
def test_agents_that_are_killed_before_the_first_commit_pin_nothing(harness, writer, etcd):
    agents = [harness.start_agent(name, etcd, 3, *writer.options) for name in "ba"]
    for name in "ba":
        harness.wait_for_event("input_listed", host=name)
    agents[0].kill()
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        wait_until(lambda: len(JobMetadata(store, JOB_ID).list_members()) == 1, "the lease")
    agents[1].kill()  # Its lease remains.
    writer.append_rows(writer.read_rows()[:50])
    summary = harness.start_agent("a", etcd, 1, *writer.options).get_summary()
    assert summary["committed_samples"] == writer.read_rows().num_rows
