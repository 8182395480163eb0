"""A coordinator that freezes during the publication, and continues after a stop request."""

import signal

import pytest

from tests.support.job_control import start_control_command


@pytest.mark.parametrize("fault_point", ["export.fsync", "export.rename"])
def test_job_is_either_stopped_or_published(harness, etcd, fault_point):
    """Once the swap of `model.json` has begun, `stop` is refused and a successor completes it."""
    is_publishing = fault_point == "export.rename"
    harness.write_job(4)
    harness.faults.add_rule("freeze", fault_point, "pause", file_name="*index.pending")
    agents = [harness.start_agent(name, etcd, 2, "--host-timeout", 6) for name in "ab"]
    frozen_pid = harness.wait_for_fault("freeze")
    successor, frozen = sorted(agents, key=lambda agent: agent.process.pid == frozen_pid)
    stop = start_control_command(harness, etcd, "stop").wait_for_exit(int(is_publishing))
    assert ("cannot be stopped" in stop.stderr) == is_publishing
    if not is_publishing:  # Otherwise the frozen process has the lock of the output.
        successor.wait_for_exit(75)
    else:
        first_name = harness.read_events("coordinator_elected")[0]["host"]
        harness.wait_for_event("coordinator_elected", lambda event: event["host"] != first_name)
    frozen.process.send_signal(signal.SIGCONT)
    if is_publishing:
        harness.check_result(successor)
    frozen.wait_for_exit(0 if is_publishing else 75)
    assert (harness.output_directory / "model.json").exists() == is_publishing


def test_successor_publishes_after_a_refused_stop_if_the_coordinator_never_returns(harness, etcd):
    harness.write_job(4)
    harness.faults.add_rule("freeze", "export.rename", "pause", file_name="*index.pending")
    agents = [harness.start_agent(name, etcd, 2, "--host-timeout", 6) for name in "ab"]
    frozen_pid = harness.wait_for_fault("freeze")
    successor, frozen = sorted(agents, key=lambda agent: agent.process.pid == frozen_pid)
    assert not (harness.output_directory / "model.json").exists()
    start_control_command(harness, etcd, "stop").wait_for_exit(1)
    frozen.kill()
    harness.check_result(successor)
