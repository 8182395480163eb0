"""`status` names an outage that blocks a run before any of its agents has joined."""

import pytest
from pyarrow import fs

from shardembed.cluster.agent.startup_status import report_startup_waits
from shardembed.cluster.agent.state_directory import lock_directory
from shardembed.data.filesystem import resolve_filesystem
from shardembed.launcher.control import read_directory_status
from shardembed.telemetry.status import JobStatus, read_latest_status, write_status
from tests.cluster.test_storage_outages import wait_for_outage_report
from tests.support.clusters import wait_until
from tests.support.s3 import start_s3
from tests.support.s3_outage import start_outage_proxy


def test_status_names_an_input_outage_at_the_launch(harness, etcd, tmp_path):
    harness.write_job(8)
    with start_s3(tmp_path / "s3") as bucket_url, start_outage_proxy() as outage:
        filesystem, path = resolve_filesystem(url := f"{bucket_url}/train")
        source = str(harness.job_path.parent / "train")
        fs.copy_files(source, path, destination_filesystem=filesystem)
        outage.set()
        option, train_directory = f"--set=data.train={url}", tmp_path / "train-state"
        train_options = ("--state-dir", train_directory, "--output", tmp_path / "train-model")
        commands = {
            harness.state_directory / "a": harness.start_agent("a", etcd, 1, option),
            train_directory: harness.start_train(1, option, *train_options),
        }
        for directory, command in commands.items():
            wait_for_outage_report(command)
            wait_until((directory / "status.json").exists, "a status")
            status = read_directory_status(directory)
            assert status.phase == "waiting" and url in status.waiting_for
        outage.clear()
        for directory, command in commands.items():
            assert command.get_summary()["model_digest"] == harness.reference[0]["model_digest"]
            assert read_directory_status(directory).phase == "finished"


def test_status_is_renewed_and_keeps_the_reported_step(tmp_path):
    write_status(tmp_path, JobStatus(job_id="job", time=1, phase="stopped", committed_step=7))
    with report_startup_waits(tmp_path, "job", lock_directory(tmp_path)) as report_wait:
        report_wait("cause")
        wait_until(lambda: read_latest_status([tmp_path]).time > 1, "a status")
        first = read_latest_status([tmp_path])
        wait_until(lambda: read_latest_status([tmp_path]).time > first.time, "its renewal")
    assert (first.phase, first.waiting_for, first.committed_step) == ("waiting", "cause", 7)
    with lock_directory(tmp_path):
        pass


@pytest.mark.parametrize(("is_locked", "job_id"), [(True, "job"), (False, "other")])
def test_status_of_another_run_is_kept(tmp_path, is_locked, job_id):
    write_status(tmp_path, status := JobStatus(job_id="job", time=1, phase="training"))
    with (
        lock_directory(tmp_path if is_locked else tmp_path / "unused"),
        report_startup_waits(tmp_path, job_id, lock_directory(tmp_path)) as report_wait,
    ):
        report_wait("cause")
    assert read_latest_status([tmp_path]) == status
