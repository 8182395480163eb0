"""SIGTERM and `stop` while an outage of the input or the job file blocks the launch of an agent."""

import os

import psutil
import pyarrow.parquet as pq
import pytest
from pyarrow import fs

from shardembed.launcher.control import read_directory_status
from tests.cluster.test_preemption import delete_disks, send_notice
from tests.cluster.test_run_outcomes import fetch_phase, start_control_command
from tests.cluster.test_storage_outages import wait_for_outage_report
from tests.support.clusters import wait_until
from tests.support.s3 import connect_arrow_client, start_s3
from tests.support.s3_outage import start_outage_proxy

CONTAINER_PREFIX = ("unshare", "--pid", "--fork", "--kill-child", "--mount-proc")


@pytest.fixture
def remote_input(harness, tmp_path):
    harness.write_job(8)
    with start_s3(tmp_path / "s3") as bucket_url, start_outage_proxy() as outage:
        filesystem, path = connect_arrow_client(url := f"{bucket_url}/train")
        source = str(harness.job_path.parent / "train")
        fs.copy_files(source, path, destination_filesystem=filesystem)
        yield f"--set=data.train={url}", outage


@pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace needs root")
def test_sigterm_ends_the_first_process_of_a_container(harness, etcd, remote_input):
    option, outage = remote_input
    outage.set()
    command = harness.start_agent("a", etcd, 1, option, command_prefix=CONTAINER_PREFIX)
    wait_for_outage_report(command)
    (process,) = psutil.Process(command.process.pid).children()
    process.terminate()
    outage.clear()
    command.wait_for_exit(75)
    assert not harness.read_events("training_started")


def test_stop_applies_to_a_finished_job_with_more_steps(harness, etcd, remote_input):
    option, outage = remote_input
    harness.start_agent("a", etcd, 1, option, "--set=training.max_steps=4").wait_for_exit()
    outage.set()
    command = harness.start_agent("a", etcd, 1, option)
    wait_until(lambda: fetch_phase(harness, etcd) == "waiting", "the agent's record")
    start_control_command(harness, etcd, "stop").wait_for_exit()
    outage.clear()
    assert command.get_summary(75)["stop_reason"] == "stopped"
    assert len(harness.read_events("training_started")) == 1


def test_stop_applies_to_an_agent_that_cannot_read_its_job_file(harness, etcd):
    harness.write_job(8)
    harness.start_agent("a", etcd, 1, "--set=training.max_steps=4").wait_for_exit()
    with harness.fail_job_file_reads():
        command = harness.start_agent("a", etcd, 1)
        wait_until(lambda: fetch_phase(harness, etcd) == "waiting", "the agent's record")
        start_control_command(harness, etcd, "stop").wait_for_exit()
    command.wait_for_exit(4)
    assert len(harness.read_events("training_started")) == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace needs root")
def test_sigterm_ends_a_first_process_that_cannot_read_its_job_file(harness, etcd):
    harness.write_job(8)
    with harness.fail_job_file_reads():
        command = harness.start_agent("a", etcd, 1, command_prefix=CONTAINER_PREFIX)
        wait_until(lambda: "storage is unavailable" in command.stderr, "the outage report")
        (process,) = psutil.Process(command.process.pid).children()
        process.terminate()
        command.wait_for_exit(75)


def test_agents_that_start_during_an_input_outage_hand_over_the_commit(harness, etcd, remote_input):
    option, outage = remote_input
    harness.add_step_barrier(6)
    for name in "ab":
        harness.start_agent(name, etcd, 2, option)
    harness.wait_for_event("step_committed", step=4)
    # The barrier fires once. If these agents did not reach it, it would block the next launch.
    wait_until(lambda: harness.faults.has_fired("barrier"), "the step barrier")
    harness.close()
    outage.set()
    agents = {name: harness.start_agent(name, etcd, 1, option) for name in "abc"}
    wait_for_outage_report(agents["c"])

    def has_all_agents():
        status = read_directory_status(harness.state_directory / "c")
        return status.host_count + status.spare_count == 3

    wait_until(has_all_agents, "the heartbeats of 3 agents")
    delete_disks(harness, send_notice(agents, "ab"))
    outage.clear()
    harness.check_result(agents["c"])
    assert harness.read_events("training_started", host="c")[0]["step"] == 4


def test_agents_train_with_the_expanded_dense_features(harness, etcd):
    harness.write_job(8)
    for path in harness.job_path.parent.glob("*/*.parquet"):
        table = pq.read_table(path)
        vectors = [[value, -value, 1.0] for value in table["dense_0"].to_pylist()]
        pq.write_table(table.drop_columns("dense_0").append_column("dense_0", [vectors]), path)
    for agent in [harness.start_agent(name, etcd, 2) for name in "ab"]:
        digest = agent.get_summary()["model_digest"]
    expected = harness.start_command("reference", harness.job_path).get_summary()
    assert digest == expected["model_digest"]
    server = harness.start_agent("server", etcd, 2, "--workers=0", "--wait-timeout=10")
    assert server.get_summary()["model_digest"] == digest
