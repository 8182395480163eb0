"""A job waits for the end of an S3 outage, and never exits with status 2."""

import socket

import pytest
from pyarrow import fs

from shardembed.cluster.coordinator.rules.idle import MAX_BLOCKED_ATTEMPT_COUNT
from shardembed.config.loader import load_job
from shardembed.reference.trainer import run_reference
from tests.support.clusters import wait_until
from tests.support.jobs import allow_repeats
from tests.support.s3 import connect_arrow_client, start_s3
from tests.support.s3_outage import start_outage_proxy


@pytest.fixture(scope="module")
def bucket_url(tmp_path_factory):
    with start_s3(tmp_path_factory.mktemp("s3")) as url:
        yield url


@pytest.fixture
def outage(bucket_url):
    with start_outage_proxy() as event:
        yield event


def wait_for_outage_report(command):
    wait_until(
        lambda: "AWS Error" in command.stderr or command.process.poll() is not None, "the report"
    )
    assert command.process.poll() is None, command.stderr


@pytest.mark.parametrize("setting", ["output", "data.train", "warm_start.path", "commit.url"])
def test_train_waits_for_the_end_of_an_outage(harness, bucket_url, outage, setting):
    harness.write_job(8)
    url = f"{bucket_url}/{setting}"
    overrides = [] if setting == "output" else [f"{setting}={url}"]
    if setting == "data.train":
        filesystem, path = connect_arrow_client(url)
        source = str(harness.job_path.parent / "train")
        fs.copy_files(source, path, destination_filesystem=filesystem)
    elif setting == "warm_start.path":
        run_reference(load_job(harness.job_path), url)
        overrides += allow_repeats()
    expected_digest = run_reference(load_job(harness.job_path, overrides))["model_digest"]
    outage.set()
    options = [f"--set={override}" for override in overrides] or [f"--output={url}"]
    command = harness.start_train(2, *options)
    wait_for_outage_report(command)
    outage.clear()
    assert command.get_summary()["model_digest"] == expected_digest


@pytest.mark.parametrize("phase", ["planning", "exporting"])
def test_train_outlasts_the_attempt_limit_of_permanent_errors(harness, bucket_url, outage, phase):
    harness.write_job(8)
    url = f"{bucket_url}/{phase}"
    harness.faults.add_rule("phase", "cluster.phase", "block", phase=phase)
    option = f"--output={url}" if phase == "exporting" else f"--set=commit.url={url}"
    command = harness.start_train(2, option)
    harness.wait_for_fault("phase")
    outage.set()
    harness.faults.release("phase")
    harness.wait_for_event(
        "phase_started",
        lambda _: (
            len(harness.read_events("phase_started", phase=phase)) > MAX_BLOCKED_ATTEMPT_COUNT
        ),
    )
    outage.clear()
    assert command.get_summary()["model_digest"] == harness.reference[0]["model_digest"]


def test_agent_waits_for_commit_url(harness, etcd, bucket_url, outage):
    harness.write_job(8, commit={"url": f"{bucket_url}/agent"})
    outage.set()
    command = harness.start_agent("a", etcd, 1)
    wait_for_outage_report(command)
    outage.clear()
    harness.check_result(command)


def test_exit_status_is_2_only_if_a_restart_cannot_help(harness, etcd, bucket_url, outage):
    harness.write_job(8)
    command = harness.start_agent("a", etcd, 1, "--output", "s3://absent-bucket-/model")
    assert "not writable" in command.wait_for_exit(2).stderr
    outage.set()
    options = ("--output", f"{bucket_url}/model", "--wait-timeout", 5)
    agent = harness.start_agent("a", etcd, 1, *options)
    inspection = harness.start_command("inspect", f"{bucket_url}/model")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        command = harness.start_agent("b", etcd, 1, "--address", address)
        assert "already in use" in command.wait_for_exit(75).stderr
    assert "Gave up" in agent.wait_for_exit(75).stderr
    assert "AWS Error" in inspection.wait_for_exit(75).stderr
