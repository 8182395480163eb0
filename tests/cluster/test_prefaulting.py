import types

import psutil
import pytest

from shardembed.cluster.common import prefaulting
from shardembed.system import linux
from tests.support.jobs import create_job

# The agent, its template and one worker, measured in a memory cgroup.
PROCESS_BYTES = 430 * 2**20


def record_population(tmp_path, stage, local_agent_count=0, dense_bytes=0):
    """Return its byte count, thread count and nice value."""
    table = {"name": "item", "num_embeddings": 10**9, "embedding_dim": 128}
    block = types.SimpleNamespace(
        reserve_addresses=lambda _: None, populate_pages=lambda count, _, *rest: (count, *rest)
    )
    settings = types.SimpleNamespace(
        local_agent_count=local_agent_count, min_host_count=3, worker_count=1
    )
    job = create_job(tmp_path, tables=[table])
    return prefaulting.start_prefaulting(block, job, settings, stage, dense_bytes).result()


@pytest.mark.parametrize("memory_bytes", [2**29, 2**30, 2**36])
def test_prefaulting_leaves_memory_for_the_processes(tmp_path, monkeypatch, memory_bytes):
    monkeypatch.setattr(prefaulting, "read_job_memory", lambda: memory_bytes)
    for stage in ("restart", "started", "prepared"):
        byte_count = record_population(tmp_path, stage)[0]
        assert memory_bytes / 2 - 2**30 < byte_count <= memory_bytes - PROCESS_BYTES
    assert memory_bytes / 4 - 2**30 < record_population(tmp_path, "launch")[0] <= memory_bytes / 3
    assert record_population(tmp_path, "prepared", 4)[0] <= memory_bytes / 4
    byte_count = record_population(tmp_path, "prepared", dense_bytes=memory_bytes // 2)[0]
    assert byte_count <= max(0, memory_bytes / 2 - PROCESS_BYTES)


@pytest.mark.parametrize("stage", ["launch", "restart", "started"])
def test_prefaulting_leaves_memory_for_the_compilers(tmp_path, monkeypatch, stage):
    """With them, the processes of a small model were measured at 1,176 MiB."""
    for memory_bytes in (1300 * 2**20, 1600 * 2**20, 2**31):
        monkeypatch.setattr(prefaulting, "read_job_memory", lambda size=memory_bytes: size)
        assert record_population(tmp_path, stage)[0] <= memory_bytes - 1200 * 2**20
    assert record_population(tmp_path, "prepared")[0] > 800 * 2**20


def test_agent_keeps_most_cores_until_it_has_started(tmp_path, monkeypatch):
    monkeypatch.setattr(prefaulting, "get_core_count", lambda: 8)
    expected = {"launch": (2, 19), "restart": (2, 0), "started": (8, 19), "prepared": (8, 19)}
    assert {stage: record_population(tmp_path, stage)[1:] for stage in expected} == expected
    assert record_population(tmp_path, "restart", local_agent_count=4)[1:] == (8, 19)


def test_prefaulting_ends_when_other_processes_fill_the_machine(tmp_path, monkeypatch):
    monkeypatch.setattr(linux, "CGROUP_ROOT", tmp_path)
    for available_bytes, expected in ((2**33, True), (2**30, False)):
        memory = types.SimpleNamespace(total=2**34, available=available_bytes)
        monkeypatch.setattr(psutil, "virtual_memory", lambda memory=memory: memory)
        assert prefaulting.has_free_memory() == expected


@pytest.mark.parametrize(
    ("membership", "limit_path", "limit", "statistics", "expected"),
    [
        ("0::/job/step", "job/memory.max", 1000, "anon 300\nfile 600\nshmem 600", False),
        ("0::/job/step", "job/memory.max", 1000, "anon 300\nfile 700\nshmem 500", True),
        ("0::/", "memory.high", 1000, "anon 900\nshmem 0", False),
        ("0::/", "memory.max", "max", "anon 900\nshmem 0", True),
        ("0::/", "memory.max", 1000, None, True),
        ("4:memory:/", "memory/memory.limit_in_bytes", 1000, "total_rss 1\ntotal_shmem 900", False),
        ("4:memory:/", "memory/memory.limit_in_bytes", 1000, "total_rss 1\ntotal_cache 900", True),
    ],
)
def test_prefaulting_ends_when_other_processes_fill_the_cgroup(
    tmp_path, monkeypatch, membership, limit_path, limit, statistics, expected
):
    (tmp_path / "membership").write_text(membership)
    (limit_path := tmp_path / limit_path).parent.mkdir(exist_ok=True)
    limit_path.write_text(f"{limit}\n")
    if statistics:
        limit_path.with_name("memory.stat").write_text(f"{statistics}\n")
    monkeypatch.setattr(linux, "MEMBERSHIP_PATH", tmp_path / "membership")
    monkeypatch.setattr(linux, "CGROUP_ROOT", tmp_path)
    memory = types.SimpleNamespace(total=2**34, available=2**34)
    monkeypatch.setattr(psutil, "virtual_memory", lambda: memory)
    assert prefaulting.has_free_memory() == expected
