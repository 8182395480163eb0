import os
import types

import psutil
import pytest

from shardembed.cluster.common import prefaulting
from tests.support.jobs import create_job

# The agent, its template and one worker, measured in a memory cgroup.
PROCESS_BYTES = 430 * 2**20


def list_thread_calls(tmp_path, stage, local_agent_count=0):
    """Return the byte count and the nice value of each thread."""
    table = {"name": "item", "num_embeddings": 10**9, "embedding_dim": 128}
    job, calls = create_job(tmp_path, tables=[table]), []
    block = types.SimpleNamespace(
        reserve_addresses=lambda _: None,
        populate_pages=lambda count, _: calls.append((count, os.nice(0))),
    )
    settings = types.SimpleNamespace(
        local_agent_count=local_agent_count, min_host_count=3, worker_count=1
    )
    for thread in prefaulting.start_prefaulting(block, job, settings, stage):
        thread.result()
    return calls


@pytest.mark.parametrize("memory_bytes", [2**29, 2**30, 2**36])
def test_prefaulting_leaves_memory_for_the_processes(tmp_path, monkeypatch, memory_bytes):
    monkeypatch.setattr(prefaulting, "read_job_memory", lambda: memory_bytes)

    def get_byte_count(*arguments):
        return max([0, *(count for count, _ in list_thread_calls(tmp_path, *arguments))])

    for stage in ("restart", "prepared"):
        assert memory_bytes / 2 - 2**30 < get_byte_count(stage) <= memory_bytes - PROCESS_BYTES
    assert memory_bytes / 4 - 2**30 < get_byte_count("launch") <= memory_bytes / 3
    assert get_byte_count("prepared", 4) <= memory_bytes / 4


def test_only_one_thread_of_a_restart_has_the_normal_priority(tmp_path, monkeypatch):
    monkeypatch.setattr(prefaulting, "read_job_memory", lambda: 2**36)
    monkeypatch.setattr(prefaulting, "get_core_count", lambda: 3)
    for stage, expected in (("launch", [19] * 3), ("restart", [os.nice(0), 19, 19])):
        assert sorted(niceness for _, niceness in list_thread_calls(tmp_path, stage)) == expected


def test_prefaulting_ends_when_other_processes_fill_the_machine(monkeypatch):
    for available_bytes, expected in ((2**33, True), (2**30, False)):
        memory = types.SimpleNamespace(total=2**34, available=available_bytes)
        monkeypatch.setattr(psutil, "virtual_memory", lambda memory=memory: memory)
        assert prefaulting.has_free_memory() == expected
