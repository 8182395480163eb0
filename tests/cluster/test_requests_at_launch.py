"""SIGTERM and `stop` while an outage of the input blocks the launch of an agent."""

import os

import psutil
import pytest
from pyarrow import fs

from shardembed.data.filesystem import resolve_filesystem
from tests.cluster.test_run_outcomes import fetch_phase, start_control_command
from tests.cluster.test_storage_outages import wait_for_outage_report
from tests.support.clusters import wait_until
from tests.support.s3 import start_s3
from tests.support.s3_outage import start_outage_proxy


@pytest.fixture
def remote_input(harness, tmp_path):
    harness.write_job(8)
    with start_s3(tmp_path / "s3") as bucket_url, start_outage_proxy() as outage:
        filesystem, path = resolve_filesystem(url := f"{bucket_url}/train")
        source = str(harness.job_path.parent / "train")
        fs.copy_files(source, path, destination_filesystem=filesystem)
        yield f"--set=data.train={url}", outage


@pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace needs root")
def test_sigterm_ends_the_first_process_of_a_container(harness, etcd, remote_input):
    option, outage = remote_input
    outage.set()
    prefix = ("unshare", "--pid", "--fork", "--kill-child", "--mount-proc")
    command = harness.start_agent("a", etcd, 1, option, command_prefix=prefix)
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
    command.wait_for_exit(4)
    assert len(harness.read_events("training_started")) == 1
