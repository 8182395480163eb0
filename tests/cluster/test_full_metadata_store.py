"""A metadata store without free space is named, and the job continues once space is freed."""

import contextlib
import errno
import subprocess

import pytest

from tests.support.clusters import wait_until


@pytest.fixture
def small_disk(harness):
    directory = harness.state_directory
    directory.mkdir()
    command = ["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", directory]
    if subprocess.run(command, capture_output=True).returncode:
        pytest.skip("mounting a tmpfs needs root")
    yield directory
    harness.close()
    subprocess.run(["umount", "--lazy", directory], check=True)


def fill_disk(directory):
    with (directory / "filler").open("ab", buffering=0) as file, pytest.raises(OSError) as error:
        while True:
            file.write(bytes(2**20))
    assert error.value.errno == errno.ENOSPC


def wait_for_message(command, text, on_poll=lambda: None):
    def has_message():
        assert command.process.poll() is None, command.stderr
        on_poll()
        return text in command.stderr

    wait_until(has_message, text)


@pytest.mark.parametrize("event_name", ["agent_started", "step_committed"])
def test_train_names_a_full_state_disk_and_continues(harness, small_disk, event_name):
    harness.write_job(100)
    harness.add_step_delay()
    command = harness.start_train(1)
    harness.wait_for_event(event_name)
    wait_for_message(
        command, f"free space in the state directory {small_disk}", lambda: fill_disk(small_disk)
    )
    (small_disk / "filler").unlink()
    harness.faults.release("delay")
    assert command.get_summary()["model_digest"] == harness.reference[0]["model_digest"]


def test_train_on_a_full_state_disk_ends_at_the_wait_timeout(harness, small_disk):
    harness.write_job(100)
    harness.add_step_delay()
    command = harness.start_train(2, "--wait-timeout", 3)
    harness.wait_for_event("agent_started")
    wait_until(lambda: fill_disk(small_disk) or command.process.poll() is not None, "the exit")
    assert "No space left" in command.wait_for_exit(75).stderr
    fill_disk(small_disk)
    restarted = harness.start_train(2, "--wait-timeout", 3)
    wait_until(lambda: fill_disk(small_disk) or restarted.process.poll() is not None, "the exit")
    assert "No space left" in restarted.wait_for_exit(75).stderr
    (small_disk / "filler").unlink()
    harness.faults.release("delay")
    summary = harness.start_train(2).get_summary()
    assert summary["model_digest"] == harness.reference[0]["model_digest"]


@contextlib.contextmanager
def raise_space_alarm(etcd):
    member_id = etcd.post_request("maintenance/status", {})["header"]["member_id"]
    alarm = {"memberID": member_id, "alarm": "NOSPACE"}
    etcd.post_request("maintenance/alarm", alarm | {"action": "ACTIVATE"})
    yield
    etcd.post_request("maintenance/alarm", alarm | {"action": "DEACTIVATE"})


def test_agents_name_the_nospace_alarm_at_startup_and_in_training(harness, etcd):
    harness.write_job(100)
    harness.add_step_delay()
    agents = [harness.start_agent("a", etcd, 1)]
    harness.wait_for_event("step_committed")
    with raise_space_alarm(etcd):
        agents.append(harness.start_agent("b", etcd, 1))
        for agent in agents:
            wait_for_message(agent, "NOSPACE alarm")
    harness.wait_for_event("training_started", host_count=2)
    harness.faults.release("delay")
    for agent in agents:
        harness.check_result(agent)
