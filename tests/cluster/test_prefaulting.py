import queue
import types

import pytest

from shardembed.cluster.common import prefaulting
from tests.support.jobs import create_job

# The agent, its template and one worker, measured in a memory cgroup.
PROCESS_BYTES = 430 * 2**20


@pytest.mark.parametrize("memory_bytes", [2**29, 2**30, 2**36])
def test_prefaulting_leaves_memory_for_the_processes(tmp_path, monkeypatch, memory_bytes):
    table = {"name": "item", "num_embeddings": 10**9, "embedding_dim": 128}
    job, byte_counts = create_job(tmp_path, tables=[table]), queue.Queue()
    monkeypatch.setattr(prefaulting, "read_job_memory", lambda: memory_bytes)
    block = types.SimpleNamespace(populate_pages=lambda count, _: byte_counts.put(count))
    settings = types.SimpleNamespace(local_agent_count=0, min_host_count=3, worker_count=1)
    prefaulting.start_prefaulting(block, job, settings)
    assert memory_bytes / 2 - 2**30 < byte_counts.get() <= memory_bytes - PROCESS_BYTES
