"""Workers in long tasks exchange their cores, and keep their CPU affinity."""

import contextlib
import os
import subprocess

import pytest

from shardembed.workers import core_rotation
from shardembed.workers.core_rotation import CoreRotation, list_moves, read_running_cores
from tests.support.clusters import wait_until


def test_each_process_visits_all_used_cores_of_its_cache(monkeypatch):
    monkeypatch.setattr(core_rotation, "read_cache_group", lambda core: str(core // 8))
    cores = {100: 5, 101: 0, 102: 9, 103: 3, 104: 12, 105: 17}
    visited = {pid: set() for pid in cores}
    for _ in range(3):
        cores |= dict(list_moves(cores))
        assert sorted(cores.values()) == [0, 3, 5, 9, 12, 17]
        visited = {pid: visited[pid] | {core} for pid, core in cores.items()}
    assert list(visited.values()) == [{0, 3, 5}, {0, 3, 5}, {9, 12}, {0, 3, 5}, {9, 12}, {17}]


@pytest.fixture
def cores():
    """The cores of three pinned, spinning processes by PID. Those of the first two differ."""
    allowed = sorted(os.sched_getaffinity(0))[:2]
    if len(allowed) < 2:
        pytest.skip("it needs two cores")
    with contextlib.ExitStack() as stack:
        result = {}
        for core in (*allowed, allowed[0]):
            command = ["taskset", "-c", str(core), "sh", "-c", "echo; while :; do :; done"]
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            stack.callback(process.kill)
            process.stdout.readline()
            result[process.pid] = core
        yield result


def test_sleeping_process_has_no_core(cores):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as sleeper:
        wait_until(lambda: read_running_cores([*cores, sleeper.pid]) == cores, "cat to sleep")


@pytest.mark.parametrize("is_pinned", [False, True])
def test_only_long_tasks_move_and_only_within_their_affinity(monkeypatch, cores, is_pinned):
    rotation, calls, set_affinity = CoreRotation(), [], os.sched_setaffinity
    pids = list(cores)
    first, second = cores[pids[0]], cores[pids[1]]
    for index, pid in enumerate(pids):
        rotation.add_worker(index, pid)
        if not is_pinned:
            set_affinity(pid, {first, second})
    affinities = list(map(os.sched_getaffinity, pids))
    monkeypatch.setattr(
        core_rotation, "read_running_cores", lambda x: {pid: cores[pid] for pid in x}
    )
    monkeypatch.setattr(core_rotation, "read_cache_group", lambda _: "")
    monkeypatch.setattr(os, "sched_setaffinity", lambda *x: (calls.append(x), set_affinity(*x)))
    with rotation.mark_long_task(0), rotation.mark_long_task(1):
        rotation.rotate_workers()
        assert calls[:2] == ([] if is_pinned else [(pids[0], [second]), (pids[1], [first])])
        assert list(map(os.sched_getaffinity, pids)) == affinities
        calls.clear()
        rotation.remove_worker(pids[1])
        rotation.rotate_workers()
    assert not calls
