"""Agents with the state directory of another run with the same job ID."""

import contextlib
import shutil
import signal

import pytest

from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.metadata.etcd import EtcdStore
from shardembed.telemetry.status import read_latest_status
from tests.support.checkpoints import read_files, read_latest_head
from tests.support.clusters import JOB_ID, wait_until
from tests.support.job_control import (
    delete_records,
    fetch_job_status,
    resume_from_disk,
    start_control_command,
)


@pytest.mark.parametrize("is_run_known", [True, False])
def test_disk_of_another_run_is_refused_and_unchanged(harness, etcd, is_run_known):
    """If etcd has no run at the agent's start, the coordinator refuses it."""
    harness.write_job(16, commit={"interval_steps": 4, "url": str(harness.directory / "url")})
    options = (f"--set=commit.url={harness.directory / 'stale-url'}", "--set=training.max_steps=12")
    options += ("--output", harness.directory / "stale-output")
    harness.start_agent("stale", etcd, 1, *options).wait_for_exit()
    expected_files = read_files(harness.state_directory / "stale" / "commits")
    delete_records(etcd)
    harness.add_step_barrier(6)
    member = harness.start_agent("member", etcd, 1)
    harness.wait_for_event("step_committed", host="member", step=4)
    if not is_run_known:
        member.kill()
        delete_records(etcd)
        member = harness.start_agent("member", etcd, 2)
    stale = harness.start_agent("stale", etcd, 2).wait_for_exit(2)
    assert "of step 12 of another run" in " ".join(stale.stderr.split())
    harness.faults.release("barrier")
    harness.check_result(member)
    assert read_files(harness.state_directory / "stale" / "commits") == expected_files
    (disk,) = fetch_job_status(etcd).disks
    assert (disk.name, disk.step, disk.exit_status) == ("stale", 12, 2)


@pytest.mark.parametrize("has_common_commit", [False, True])
def test_refused_commit_with_more_steps_can_be_resumed(harness, etcd, has_common_commit):
    def resume_from(name, expected_status=0):
        commit_id = read_latest_head(harness.state_directory / name).commit_id
        command = start_control_command(harness, etcd, "resume", "--from-commit", commit_id)
        return command.wait_for_exit(expected_status).stderr

    harness.write_job(24, commit={"interval_steps": 20})
    if has_common_commit:
        harness.start_agent("old", etcd, 1, "--set=training.max_steps=1").wait_for_exit()
        shutil.copytree(*(harness.state_directory / name / "commits" for name in ("old", "new")))
    harness.start_agent("old", etcd, 1, "--set=training.max_steps=20").wait_for_exit()
    delete_records(etcd)
    harness.add_step_barrier(8)
    new = harness.start_agent("new", etcd, 1, "--set=commit.interval_steps=1")
    if has_common_commit:
        harness.wait_for_event("waiting", lambda event: "--from-commit" in event["reason"])
        assert "step 1." in resume_from("new")
    harness.wait_for_fault("barrier")
    assert "No agent" in resume_from("old", 2)
    harness.start_agent("old", etcd, 1).wait_for_exit(2)
    assert "running agents" in resume_from("old", 2)
    new.process.terminate()
    harness.faults.release("barrier")
    new.process.wait()

    assert "step 20." in resume_from("old")
    harness.start_agent("new", etcd, 1).wait_for_exit(2)
    harness.check_result(harness.start_agent("old", etcd, 1))
    assert harness.read_events("training_started", host="old")[-1]["step"] == 20


def test_backup_of_the_run_before_a_resume_loses_no_commit(harness, etcd):
    def resume_latest_commit():
        commit_id = read_latest_head(harness.state_directory / "a").commit_id
        start_control_command(harness, etcd, "resume", "--from-commit", commit_id).wait_for_exit()

    harness.write_job(24)
    harness.start_agent("a", etcd, 1, "--set=training.max_steps=4").wait_for_exit()
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        backup = store.list_prefix(JobMetadata(store, JOB_ID).prefix)
        resume_latest_commit()
        harness.start_agent("a", etcd, 1, "--set=training.max_steps=12").wait_for_exit()
        delete_records(etcd)
        store.transact({}, {key: entry.value for key, entry in backup.items()}, [])
    message = " ".join(harness.start_agent("a", etcd, 1).wait_for_exit(2).stderr.split())
    assert "of step 4, which is not known to continue it" in message
    resume_latest_commit()
    harness.check_result(harness.start_agent("a", etcd, 1))
    assert harness.read_events("training_started")[-1]["step"] == 12


def test_new_coordinator_learns_the_run_and_refuses_a_leaving_host_of_another(harness, etcd):
    """No generation starts while etcd is empty, since the job waits for 4 hosts."""

    def wait_for_status(name, **fields):
        def has_fields():
            status = read_latest_status([harness.state_directory / name])
            return status and all(getattr(status, key) == fields[key] for key in fields)

        wait_until(has_fields, f"{fields} at {name}")

    harness.write_job(8)
    for name in ("stale", "member"):
        delete_records(etcd)
        options = ("--set=training.max_steps=4", "--output", harness.directory / f"{name}-output")
        harness.start_agent(name, etcd, 1, *options).wait_for_exit()
    expected_files = read_files(harness.state_directory / "stale" / "commits")
    run_id = read_latest_head(harness.state_directory / "member").run_id
    member = harness.start_agent("member", etcd, 4)
    wait_for_status("member", phase="waiting", coordinator="member")
    member.process.send_signal(signal.SIGSTOP)
    delete_records(etcd)
    harness.start_agent("new", etcd, 4)
    wait_for_status("new", coordinator="new", run_id="")
    member.process.send_signal(signal.SIGCONT)
    wait_for_status("new", run_id=run_id)
    member.kill()
    stale = harness.start_agent("stale", etcd, 4)
    wait_for_status("stale", coordinator="new")
    stale.process.terminate()
    assert "of step 4 of another run" in " ".join(stale.wait_for_exit(2).stderr.split())
    assert read_files(harness.state_directory / "stale" / "commits") == expected_files
    assert not read_files(harness.state_directory / "new" / "commits")


def test_restored_backup_can_be_resumed_while_etcd_has_the_run(harness, etcd):
    harness.write_job(12)
    disk, backup = harness.state_directory / "a", harness.directory / "backup"
    harness.start_agent("a", etcd, 1, "--set=training.max_steps=4").wait_for_exit()
    shutil.copytree(disk, backup)
    harness.start_agent("a", etcd, 1, "--set=training.max_steps=8").wait_for_exit()
    assert not fetch_job_status(etcd).disks
    shutil.rmtree(disk)
    backup.rename(disk)
    agent = harness.start_agent("a", etcd, 1)
    harness.wait_for_event("waiting", lambda event: "commit" in event["reason"])
    agent.process.send_signal(signal.SIGTERM)
    agent.wait_for_exit(75)
    resume_from_disk(harness, etcd)
    harness.check_result(harness.start_agent("a", etcd, 1))
    assert harness.read_events("training_started")[-1]["step"] == 4


def test_restored_backup_of_the_commit_url_can_be_resumed(harness, etcd):
    url, backup = harness.directory / "url", harness.directory / "backup"
    harness.write_job(12, commit={"url": str(url)})
    harness.start_agent("a", etcd, 1, "--set=training.max_steps=4").wait_for_exit()
    shutil.copytree(url, backup)
    harness.start_agent("a", etcd, 1, "--set=training.max_steps=8").wait_for_exit()
    shutil.rmtree(harness.state_directory / "a")
    shutil.rmtree(url)
    backup.rename(url)
    agent = harness.start_agent("a", etcd, 1)
    harness.wait_for_event("waiting", lambda event: "commit" in event["reason"])
    agent.process.send_signal(signal.SIGTERM)
    agent.wait_for_exit(75)
    commit_id = read_latest_head(url).commit_id
    status = start_control_command(harness, etcd, "status").wait_for_exit().stdout
    assert f"commit.url {commit_id} 4" in " ".join(status.split())
    start_control_command(harness, etcd, "resume", "--from-commit", commit_id).wait_for_exit()
    harness.check_result(harness.start_agent("a", etcd, 1))
    assert harness.read_events("training_started")[-1]["step"] == 4
