"""Connections and storage calls that never answer, and shortages of descriptors."""

import contextlib
import resource
import socket
from types import SimpleNamespace
from unittest.mock import MagicMock

import psutil
import pytest

from shardembed.checkpoint.redundancy import locations
from shardembed.cluster.agent.watchdog import Watchdog
from shardembed.cluster.common.settings import Timeouts
from tests.cluster.test_commit_on_failure import list_start_steps
from tests.support.clusters import wait_until

DESCRIPTOR_LIMIT = 400


def test_lost_connections_of_a_step_and_of_its_commit_lose_no_step(harness):
    harness.write_job(16, commit={"interval_steps": 100})
    harness.add_step_barrier(8)
    for action in ("drop_pooled_connections", "drop_connection"):
        harness.faults.add_rule(action, "cluster.step", action, step=10, host_index=0)
    command = harness.start_train(3, "--host-timeout", 6)
    harness.wait_for_event("step_committed", step=0)
    harness.faults.release("barrier")
    assert harness.check_result(command)["recovery_count"] == 1
    assert list_start_steps(harness)[1] >= 9
    reasons = [event["reason"] for event in harness.read_events("training_paused")]
    assert any("drops its packets" in reason for reason in reasons)


@pytest.mark.parametrize("is_heard", [False, True])
def test_commit_that_waits_for_an_unreachable_host_ends_the_generation(monkeypatch, is_heard):
    monkeypatch.setattr(locations, "STALLED_WRITE_SECONDS", -1)
    own_locations = locations.Locations("a:1", None, None, None)
    host = SimpleNamespace(
        clock=SimpleNamespace(get_time=lambda: 0.0),
        timeouts=Timeouts(host_seconds=100),
        checkpointer=SimpleNamespace(locations=own_locations),
        control_rpc=SimpleNamespace(find_unreachable=lambda addresses, timeout: addresses),
    )
    executor = MagicMock(command_name=None)
    with own_locations.track_write("b:1"):
        Watchdog(host, None, lambda address: is_heard).check_executor(executor)
    assert [call.args[1].peer_address for call in executor.abort.mock_calls] == ["b:1"] * is_heard


def test_agent_outlasts_idle_connections_and_a_shortage_of_descriptors(harness, etcd):
    def wait_for_commits():
        count = len(harness.read_events("step_committed"))
        wait_until(
            lambda: agent.process.poll() or len(harness.read_events("step_committed")) > count + 1,
            "two commits",
        )
        assert agent.process.poll() is None, agent.stderr

    harness.write_job(200, commit={"interval_steps": 2})
    harness.add_step_delay()
    prefix = ("prlimit", f"--nofile={DESCRIPTOR_LIMIT}")
    options = ("--metrics-address", "127.0.0.1:0", "--host-timeout", 4)
    agent = harness.start_agent("a", etcd, 1, *options, command_prefix=prefix)
    wait_for_commits()
    process = psutil.Process(agent.process.pid)
    listeners = [each for each in process.net_connections() if each.status == psutil.CONN_LISTEN]
    assert len(listeners) == 2
    with contextlib.ExitStack() as stack:
        for listener in listeners * DESCRIPTOR_LIMIT:
            stack.enter_context(socket.create_connection(listener.laddr))
        wait_for_commits()
    assert not harness.read_events("training_paused")

    resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (8, DESCRIPTOR_LIMIT))
    wait_until(lambda: agent.process.poll() or "Too many open files" in agent.stderr, "an error")
    with contextlib.suppress(psutil.TimeoutExpired):
        process.wait(3)  # Every periodic task of the agent runs in this time.
    resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    wait_for_commits()
    harness.faults.release("delay")
    harness.check_result(agent)


def test_wait_timeout_outlives_coordinators_whose_driver_blocks(harness, etcd):
    harness.write_job()
    harness.faults.add_rule("hang", "cluster.phase", "block", phase="restoring", is_repeated=True)
    options = ("--host-timeout", 2, "--progress-timeout", 4, "--wait-timeout", 10)
    agent = harness.start_agent("a", etcd, 1, *options)
    wait_until(
        lambda: agent.process.poll() or len(harness.read_events("coordinator_elected")) > 20,
        "the exit",
    )
    assert agent.process.poll() == 75
    assert "Gave up after 10 s" in agent.stderr
