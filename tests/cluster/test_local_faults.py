"""Real agents: a fault or a setting of one host does not end the job of the others."""

import os
import shutil
import signal
import subprocess

import pytest

from shardembed.export_format.location import LOCATION_FILE_NAME, encode_location_id
from tests.cluster.test_host_exclusions import (
    SHORT_TIMEOUT,
    UNSHARE_COMMAND,
    finish_with_all_hosts,
    wait_for_commit_without,
    wait_for_exclusion,
)
from tests.support.jobs import REPEAT_OPTIONS


def start_with_input_copies(harness, etcd):
    """Return the agents a and b, of which a is the coordinator, and their input directories."""
    harness.write_job(8, eval_sample_count=0, training={"epochs": 60})
    harness.add_step_delay()
    agents, directories = [], []
    for name in "ab":
        root = shutil.copytree(harness.job_path.parent, harness.directory / f"job-{name}")
        job_path = root / harness.job_path.name
        agents.append(harness.start_agent(name, etcd, 2, *SHORT_TIMEOUT, job_path=job_path))
        directories.append(root / "train")
        harness.wait_for_event("coordinator_elected")
    harness.wait_for_event("step_committed", step=4)
    return agents, directories


def discard_decoded_samples(harness):
    """A new generation reads again the steps that the hosts have read ahead."""
    os.kill(harness.read_events("worker_started", host="b")[-1]["pid"], signal.SIGKILL)


def test_coordinator_without_its_input_files_is_left_out_until_they_return(harness, etcd):
    agents, (directory, _) = start_with_input_copies(harness, etcd)
    moved_directory = directory.rename(directory.with_name("moved"))
    discard_decoded_samples(harness)
    exclusion = wait_for_exclusion(harness, "a", "cannot reach data.train")
    start = wait_for_commit_without(harness, "a", exclusion["time"])
    moved_directory.rename(directory)
    finish_with_all_hosts(harness, agents, start["time"])


def test_input_that_has_changed_on_all_hosts_ends_the_job(harness, etcd):
    agents, directories = start_with_input_copies(harness, etcd)
    for directory in directories:
        for path in directory.iterdir():
            path.write_bytes(b"other content")
    discard_decoded_samples(harness)
    for agent in agents:
        assert "has changed since the job started" in agent.wait_for_exit(2).stderr
    harness.check_history()


@pytest.mark.parametrize("name", ["seed", "warm_start.path"])
def test_new_host_with_other_settings_does_not_end_the_job_of_a_paused_member(harness, etcd, name):
    harness.write_job(400, commit={"url": str(harness.directory / "commits"), "interval_steps": 4})
    options, value = SHORT_TIMEOUT, 77
    if name == "warm_start.path":
        base, value = harness.directory / "base", harness.directory / "other-export"
        arguments = ("--set=training.max_steps=1", "--output", base)
        harness.start_command("reference", harness.job_path, *arguments).wait_for_exit()
        options += (f"--set=warm_start.path={base}", *REPEAT_OPTIONS)
    harness.add_step_delay()
    member = harness.start_agent("member", etcd, 1, *options)
    harness.wait_for_event("step_committed", step=4)
    member.process.send_signal(signal.SIGSTOP)
    other = harness.start_agent("other", etcd, 1, *options, f"--set={name}={value}")
    assert f"{name} is {value}, but" in other.wait_for_exit(2).stderr
    assert harness.get_coordinator_name() == "other"
    member.process.send_signal(signal.SIGCONT)
    harness.faults.release("delay")
    assert member.get_summary()["committed_step"] == 400
    if name == "seed":  # The reference has no warm start.
        harness.check_result(member)


def test_member_with_a_longer_host_timeout_is_not_lost(harness, etcd):
    harness.write_job(400)
    harness.add_step_delay()
    agents = [harness.start_agent("a", etcd, 2, *SHORT_TIMEOUT)]
    harness.wait_for_event("coordinator_elected")
    # Its own interval between heartbeats, 7 s, exceeds the coordinator's timeout.
    agents.append(harness.start_agent("b", etcd, 2, "--host-timeout", 140))
    start = harness.wait_for_event("training_started", host_count=2)
    harness.wait_for_event("step_committed", lambda event: event["time"] > start["time"] + 8)
    assert not harness.read_events("training_paused", is_fault=True)
    finish_with_all_hosts(harness, agents, 0)


@pytest.mark.parametrize("copy_name", ["a", "c"], ids=["coordinator", "member"])
def test_host_with_a_copy_of_commit_url_is_left_out(harness, etcd, copy_name):
    if not shutil.which("unshare") or subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("cannot create a mount namespace")
    (url := harness.directory / "commits").mkdir()
    (url / LOCATION_FILE_NAME).write_bytes(encode_location_id())
    copy = shutil.copytree(url, harness.directory / "copy")
    harness.write_job(24, commit={"url": str(url), "interval_steps": 4})
    script = 'mount --bind "$0" "$1" && shift && exec "$@"'
    agents = {}
    for name in "abc":
        prefix = (*UNSHARE_COMMAND, "sh", "-c", script, copy, url) if name == copy_name else ()
        agents[name] = harness.start_agent(name, etcd, 3, *SHORT_TIMEOUT, command_prefix=prefix)
        harness.wait_for_event("coordinator_elected")
    wait_for_exclusion(harness, copy_name, "commit.url is another directory")
    summary = harness.check_result(agents["b"])
    verification = harness.start_command("verify", url)
    verification.wait_for_exit()
    assert summary["model_digest"] in verification.stdout
