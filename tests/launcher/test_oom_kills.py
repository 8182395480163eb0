"""An agent that the kernel kills for lack of memory is reported so, and not restarted forever."""

from types import SimpleNamespace

import pytest

from shardembed.launcher import host_process, oom_kills
from shardembed.launcher.agent_failures import AgentFailures
from tests.launcher.test_agent_failures import report_status


@pytest.mark.parametrize(
    ("membership", "counter_name"),
    [
        ("4:memory:/job\n0::/\n", "memory/job/memory.oom_control"),
        ("0::/job/agent\n", "job/memory.events"),
        ("0::/\n", "vmstat"),
    ],
)
def test_oom_kill_names_memory_and_ends_a_job_without_progress(
    tmp_path, monkeypatch, membership, counter_name
):
    (tmp_path / "cgroup").write_text(membership)
    (counter_path := tmp_path / counter_name).parent.mkdir(parents=True, exist_ok=True)
    counter_path.write_text("under_oom 0\noom_kill 3\n")
    monkeypatch.setattr(oom_kills, "MEMBERSHIP_PATH", tmp_path / "cgroup")
    monkeypatch.setattr(oom_kills, "VMSTAT_PATH", tmp_path / "vmstat")
    monkeypatch.setattr(oom_kills, "CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(host_process.msgspec.json, "encode", lambda _: b"")
    settings = SimpleNamespace(name="a", state_directory=tmp_path / "a")
    request = SimpleNamespace(settings=settings, job=SimpleNamespace(tracking=None))
    host = host_process.LocalHost(request, ["sh", "-c", "exec sleep 60"])

    def kill_agent(kill_count):
        host.start_agent()
        counter_path.write_text(f"under_oom 0\noom_kill {kill_count}\n")
        host.process.kill()
        return host.collect_outcome()

    assert kill_agent(3) is None
    failures = AgentFailures(1800, 0)
    for step in (1, 2):
        report_status(failures, step, step=step)
        failures.record_exit("a", kill_agent(3 + step))
        assert failures.find_outcome(True, step) is None
    failures.record_exit("a", kill_agent(6))
    outcome = failures.find_outcome(True, 3)
    assert outcome.exit_status == 75 and "out of memory" in outcome.message
