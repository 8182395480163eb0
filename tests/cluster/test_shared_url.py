"""Several `train` jobs with one `commit.url`."""

import contextlib
import os
import shutil

import psutil
import pytest

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.shared_location import create_store_id
from shardembed.cluster.agent.state_directory import IDENTITY_FILE_NAME
from shardembed.launcher.local_cluster import read_job_id
from tests.support.checkpoints import read_latest_head
from tests.support.clusters import JobHarness, wait_until


@pytest.fixture
def other(tmp_path):
    with contextlib.closing(JobHarness(tmp_path / "other")) as harness:
        yield harness


def write_job(harness, url, step_count=12, **options):
    harness.write_job(step_count, commit={"interval_steps": 4, "url": str(url)}, **options)


@pytest.mark.parametrize("options", [{"seed": 5}, {"step_count": 16}])
def test_jobs_with_other_settings_or_input_keep_their_own_commits(
    harness, other, tmp_path, options
):
    url = tmp_path / "shared"
    write_job(harness, url)
    write_job(other, url, **options)
    harness.add_step_barrier(6)
    command = harness.start_train(1)
    harness.wait_for_event("step_committed", step=4)
    other_summary = other.check_result(other.start_train(1))
    harness.faults.release("barrier")
    for job, summary in ((harness, harness.check_result(command)), (other, other_summary)):
        job_id = read_job_id(job.state_directory)
        job.start_command("verify", url, "--job-id", job_id).wait_for_exit()
        assert read_latest_head(url, job_id).model_digest == summary["model_digest"]


@pytest.mark.skipif(os.geteuid() or not shutil.which("setpriv"), reason="needs root and setpriv")
def test_private_job_of_another_user_blocks_no_job_in_a_sticky_directory(harness, other, tmp_path):
    url, prefix = tmp_path / "shared", ("setpriv", "--bounding-set=-all", "--inh-caps=-all")
    write_job(harness, url, 4)
    write_job(other, url, 4, seed=5)
    other.start_train(1).wait_for_exit()
    for path in url.iterdir():
        os.chown(path, 61001, 61001)
    # Elsewhere, the files may be those of this job, which has changed its user.
    refused = harness.start_train(1, command_prefix=prefix).wait_for_exit(2)
    assert "Permission denied" in refused.stderr
    url.chmod(0o1777)
    harness.check_result(harness.start_train(1, command_prefix=prefix))
    create_store_id(CommitDirectory(url))
    assert (url / "location.json").stat().st_mode & 0o004


def test_running_job_is_resumed_elsewhere_only_after_it_has_stopped(harness, other, tmp_path):
    write_job(harness, tmp_path / "shared", 60)
    other.job_path = harness.job_path
    harness.add_step_delay()
    harness.add_step_barrier(6)
    command = harness.start_train(1)
    harness.wait_for_event("step_committed", step=4)
    assert "is running with another state" in other.start_train(1).wait_for_exit(2).stderr
    harness.faults.release("barrier")
    harness.start_command("stop", "--state-dir", harness.state_directory).wait_for_exit()
    stopped_step = command.get_summary(75)["committed_step"]
    other.check_result(other.start_train(2))
    assert other.read_events("training_started")[0]["step"] == stopped_step


def test_commits_with_the_id_local_are_resumed_and_never_mixed(harness, other, tmp_path):
    url = tmp_path / "shared"
    harness.write_job(12)
    other.write_job(12, seed=5)
    for job in (harness, other):
        job.use_released_job_id()
        job.start_train(1, "--set", "training.max_steps=4").wait_for_exit()
        assert read_job_id(job.state_directory) == "local"
    # The first release stored the ID only in the directories of the hosts.
    (harness.state_directory / IDENTITY_FILE_NAME).unlink()
    url_option = f"--set=commit.url={url}"
    harness.start_train(1, url_option, "--set", "training.max_steps=8").wait_for_exit()
    assert harness.read_events("training_started")[-1]["step"] == 4
    assert "of another run" in other.start_train(1, url_option).wait_for_exit(2).stderr
    shutil.rmtree(harness.state_directory)
    harness.check_result(harness.start_train(1, url_option))
    assert harness.read_events("training_started")[0]["step"] == 8


def test_two_jobs_that_began_without_a_url_can_share_one(harness, other, tmp_path):
    harness.write_job(8)
    other.write_job(8, seed=5)
    for job in (harness, other):
        job.start_train(1, "--set", "training.max_steps=4").wait_for_exit()
        job.check_result(job.start_train(1, f"--set=commit.url={tmp_path / 'shared'}"))


@pytest.mark.parametrize(
    ("point", "context"),
    [
        ("cluster.step", {"step": 6}),
        ("metadata.after_write", {"operation": "head", "skip_count": 2}),
    ],
)
def test_suspended_run_is_fenced_by_its_successor(harness, other, tmp_path, point, context):
    url = tmp_path / "shared"
    write_job(harness, url, 16)
    other.job_path = harness.job_path
    harness.faults.add_rule("barrier", point, "block", **context)
    command = harness.start_train(1)
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=4)
    launcher = psutil.Process(command.process.pid)
    launcher.suspend()
    wait_until(lambda: launcher.status() == psutil.STATUS_STOPPED, "the launcher to stop")
    for path in url.glob("lease-*"):  # The same as waiting for their expiry.
        path.unlink()
    # The successor has fenced the run, but has written no commit file that would reveal it.
    other.faults.add_rule("restore", "cluster.phase", "block", phase="restoring")
    successor = other.start_train(1)
    other.wait_for_fault("restore")
    harness.faults.release("barrier")
    launcher.resume()
    assert "A later run has resumed the job" in command.wait_for_exit(2).stderr
    assert harness.read_events("step_committed")[-1]["step"] == 4
    assert not (harness.output_directory / "model.json").exists()
    other.faults.release("restore")
    other.check_result(successor)
    other.start_command("verify", url).wait_for_exit()


def test_unreadable_head_does_not_start_a_new_job(harness, other, tmp_path):
    url = tmp_path / "shared"
    write_job(harness, url)
    other.job_path = harness.job_path
    harness.start_train(1, "--set", "training.max_steps=8").wait_for_exit()
    other.faults.add_rule("outage", "commit.read", "reply_503", is_repeated=True, path="-head")
    command = other.start_train(1)
    wait_until(lambda: "503" in command.stderr or command.process.poll() is not None, "a retry")
    other.faults.release("outage")
    other.check_result(command)
    assert other.read_events("training_started")[0]["step"] == 8

    shutil.rmtree(other.state_directory)
    for path in url.glob("*-head"):
        path.write_bytes(b"corrupt")
    assert "head file is missing or corrupt" in other.start_train(1).wait_for_exit(2).stderr


@pytest.mark.skipif(os.geteuid() or not shutil.which("setpriv"), reason="needs root and setpriv")
@pytest.mark.parametrize("name", ["inspect", "verify", "export"])
def test_denied_state_directory_is_an_invalid_input(harness, tmp_path, name):
    (directory := tmp_path / "denied").mkdir(0o700)
    os.chown(directory, 61001, 61001)
    options = ("--output", tmp_path / "model") if name == "export" else ()
    prefix = ("setpriv", "--bounding-set=-all", "--inh-caps=-all")
    command = harness.start_command(name, directory, *options, command_prefix=prefix)
    assert "Permission denied" in " ".join(command.wait_for_exit(2).stderr.split())
