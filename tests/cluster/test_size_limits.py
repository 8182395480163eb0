import pytest

import shardembed
from shardembed.cluster.agent.main import run_agent
from shardembed.cluster.common import size_limits
from shardembed.cluster.common.settings import AgentSettings
from shardembed.errors import InvalidJobError
from tests.support.jobs import create_job


@pytest.mark.parametrize("size", [{"hosts": 10**5}, {"hosts": 10**12}, {"workers_per_host": 10**7}])
def test_local_cluster_beyond_the_memory_is_refused_before_it_starts(tmp_path, size):
    with pytest.raises(InvalidJobError, match="of memory, but this machine has"):
        shardembed.train(create_job(tmp_path), state_dir=tmp_path / "state", **size)
    assert not (tmp_path / "state").exists()


@pytest.mark.parametrize(
    ("worker_count", "min_host_count", "message"),
    [(10**7, 1, "of memory"), (1, 10000, "--min-hosts 10000 exceeds")],
)
def test_agent_beyond_a_limit_is_refused(tmp_path, worker_count, min_host_count, message):
    settings = AgentSettings(
        job_id="job",
        name="host",
        address="127.0.0.1:0",
        state_directory=str(tmp_path / "state"),
        worker_count=worker_count,
        min_host_count=min_host_count,
    )
    with pytest.raises(InvalidJobError, match=message):
        run_agent(create_job(tmp_path), settings, pytest.fail)


def test_processes_beyond_the_cgroup_limit_are_refused(monkeypatch):
    monkeypatch.setattr(size_limits, "read_memory_limit", lambda: 2**30)
    size_limits.check_process_memory(1, 1)
    with pytest.raises(InvalidJobError, match=r"has 1\.0 GiB within the limits of .* cgroups"):
        size_limits.check_process_memory(2, 1)
