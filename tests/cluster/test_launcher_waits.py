"""`status`, `stop` and the wait timeout of a `train` run whose agents cannot start."""

import errno
import os
import shutil
import signal
import tempfile

import pytest

from shardembed.checkpoint.format.names import get_job_tag
from shardembed.cluster.agent.state_directory import describe_read_only_disk
from shardembed.errors import InvalidJobError
from shardembed.launcher.control import read_directory_status
from shardembed.launcher.local_cluster import read_job_id
from shardembed.launcher.stop_request import REQUEST_FILE_NAME
from shardembed.telemetry.status import read_latest_status
from tests.cluster.test_storage_outages import wait_for_outage_report
from tests.support.clusters import wait_until
from tests.support.s3 import start_s3
from tests.support.s3_outage import start_outage_proxy


def start_failing_restarts(harness, *options):
    """Kill the agent after step 4 is committed. Its input is then missing."""
    harness.write_job(12)
    assert harness.reference
    harness.add_step_barrier(6)
    command = harness.start_train(1, *options)
    pid = harness.wait_for_fault("barrier")
    wait_until(lambda: read_directory_status(harness.state_directory).committed_step, "a commit")
    shutil.move(harness.job_path.parent / "train", harness.directory / "moved")
    os.kill(pid, signal.SIGKILL)
    return command


def wait_for_cause(harness):
    def has_cause():
        status = read_directory_status(harness.state_directory)
        return status.phase == "waiting" and "which exited: " in status.waiting_for

    wait_until(has_cause, "the cause in the status")


def test_failed_restarts_end_at_the_wait_timeout(harness):
    command = start_failing_restarts(harness, "--wait-timeout", 30)
    message = command.wait_for_exit(2).stderr.splitlines()[-1]
    assert "Gave up after 30 s" in message and str(harness.job_path.parent / "train") in message


def test_job_continues_when_its_agent_can_start_again(harness):
    command = start_failing_restarts(harness)
    wait_for_cause(harness)
    harness.faults.release("barrier")
    shutil.move(harness.directory / "moved", harness.job_path.parent / "train")
    harness.check_result(command)
    assert read_directory_status(harness.state_directory).phase == "finished"


def test_stop_ends_failed_restarts(harness):
    command = start_failing_restarts(harness)
    wait_for_cause(harness)
    stop = harness.start_command("stop", "--state-dir", harness.state_directory).wait_for_exit()
    assert "Step 4 is committed" in stop.stderr
    command.wait_for_exit(75)


def test_stop_ends_the_wait_for_storage_at_the_launch(harness, tmp_path):
    with start_s3(tmp_path / "s3") as bucket_url, start_outage_proxy() as outage:
        harness.write_job(8, commit={"url": f"{bucket_url}/commits"})
        outage.set()
        wait_for_outage_report(command := harness.start_train(1))
        wait_until(lambda: read_latest_status([harness.state_directory]), "a status")
        stop = harness.start_command("stop", "--state-dir", harness.state_directory)
        assert "No step is committed" in stop.wait_for_exit().stderr
        assert "has not read any commit.url" in " ".join(stop.stderr.split())
        command.wait_for_exit(75)
        assert read_directory_status(harness.state_directory).phase == "stopped"
        outage.clear()
        harness.check_result(harness.start_train(1))


def test_stop_before_the_first_generation_reports_the_commit_at_the_url(harness, tmp_path):
    harness.write_job(8, commit={"url": str(tmp_path / "shared")})
    harness.faults.add_rule("start", "agent.model_described", "block", after_rule="finished")
    harness.start_train(1).wait_for_exit()
    harness.faults.mark_fired("finished")
    # The launcher waits for this lease of a killed run, so the stop precedes its agents.
    job_tag = get_job_tag(read_job_id(harness.state_directory))
    (tmp_path / "shared" / f"lease-{job_tag}-t1-abc").touch()
    shutil.rmtree(harness.state_directory)
    command = harness.start_train(1)
    wait_until((harness.state_directory / REQUEST_FILE_NAME).exists, "the launcher")
    stop = harness.start_command("stop", "--state-dir", harness.state_directory)
    assert "Step 8 is committed" in stop.wait_for_exit().stderr
    command.wait_for_exit(75)


def test_read_only_state_directory_is_named(tmp_path, monkeypatch):
    assert describe_read_only_disk(tmp_path) is None

    def fail_creation(**options):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))

    monkeypatch.setattr(tempfile, "TemporaryFile", fail_creation)
    assert f"{tmp_path}: Read-only file system" in describe_read_only_disk(tmp_path)


def test_status_of_a_file_is_refused(tmp_path):
    (path := tmp_path / "file").touch()
    with pytest.raises(InvalidJobError, match="Not a directory"):
        read_directory_status(path)
