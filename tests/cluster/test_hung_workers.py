"""The watchdog tells a blocked worker from one that other processes leave no CPU time."""

import contextlib
import signal
import subprocess
from types import SimpleNamespace
from unittest.mock import Mock

import psutil
import pytest

from shardembed.cluster.agent.watchdog import Watchdog
from shardembed.cluster.common.settings import Timeouts
from shardembed.cluster.common.workers import Workers
from tests.support.clusters import wait_until

CHECK_COUNT = 12


def find_failure_time(workers):
    """Check a stalled host each second. Return when its generation is aborted, or None."""
    host, executor = Mock(timeouts=Timeouts()), Mock(addresses=[])
    host.recorder.get_recent_times().step_seconds = 0.1
    host.control_rpc.find_unreachable.return_value = []
    host.checkpointer.locations.list_stalled_addresses.return_value = []
    executor.handler.mesh.list_lost_peers.return_value = []
    executor.get_activity_counter.return_value = 0
    executor.handler.list_pending_peers.return_value = []
    watchdog = Watchdog(host, workers, lambda address: True)
    for seconds in range(CHECK_COUNT):
        host.clock.get_time.return_value = seconds
        executor.handler.trainer.get_activity().task_seconds = seconds
        watchdog.check_executor(executor)
        if executor.abort.called:
            assert "without using the CPU" in executor.abort.call_args.args[0]
            return seconds
    return None


@pytest.mark.parametrize(
    ("runnable_pids", "expected_seconds"),
    [
        ([set()] * CHECK_COUNT, 5),
        ([{1}] * CHECK_COUNT, None),
        ([{1}] * 7 + [set()] * CHECK_COUNT, 8),
        ([{1}, {2}] * CHECK_COUNT, 5),
    ],
    ids=["blocked", "starved", "starved_then_blocked", "polling_beside_blocked"],
)
def test_worker_without_cpu_time_is_hung_unless_it_waits_for_a_core(
    runnable_pids, expected_seconds
):
    workers = Mock()
    workers.get_cpu_seconds.return_value = {1: 2.0, 2: 2.0}
    workers.list_stopped_workers.return_value = []
    workers.get_runnable_pids.side_effect = runnable_pids
    assert find_failure_time(workers) == expected_seconds


def get_status(process):
    return psutil.Process(process.pid).status()


def test_only_a_process_that_needs_a_core_is_runnable():
    with contextlib.ExitStack() as stack:
        processes = []
        for script in ("while :; do :; done", "while :; do :; done", "read line", "exit"):
            process = subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
        busy, stopped, blocked, exited = processes
        stopped.send_signal(signal.SIGSTOP)
        exited.wait()
        wait_until(lambda: get_status(stopped) == psutil.STATUS_STOPPED, "the stop")
        wait_until(lambda: get_status(blocked) == psutil.STATUS_SLEEPING, "the read")
        workers = SimpleNamespace(pool=Mock(get_worker_pids=lambda: [p.pid for p in processes]))
        wait_until(lambda: Workers.get_runnable_pids(workers) == {busy.pid}, "the busy process")
