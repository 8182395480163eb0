"""What `stop` reports if the coordinator is lost during a publication or a commit."""

import json
import signal

import pytest

from tests.support.clusters import JOB_ID


@pytest.mark.parametrize("names", ["a", "ab"])
def test_stop_fails_after_the_swap_of_the_index(harness, etcd, names):
    harness.write_job(4)
    harness.faults.add_rule("swap", "export.rename", "delay", file_name="*index.pending")
    harness.faults.add_rule("kill", "export.fsync_directory", "kill", after_rule="swap")
    agents = [harness.start_agent(name, etcd, len(names)) for name in names]
    killed_pid = harness.wait_for_fault("kill")
    assert (harness.output_directory / "model.json").exists()
    options = ("--etcd", etcd.urls[0], "--job-id", JOB_ID)
    assert "begun to publish" in harness.start_command("stop", *options).wait_for_exit(1).stderr
    for agent in agents:
        agent.wait_for_exit(-signal.SIGKILL if agent.process.pid == killed_pid else 0)


def test_replaced_coordinator_reports_no_commit_after_a_stop(harness, etcd):
    harness.write_job()
    context = {"operation": "reported_head", "skip_count": 1}
    harness.faults.add_rule("freeze", "metadata.before_write", "pause", **context)
    agents = [harness.start_agent(name, etcd, 2, "--host-timeout", 6) for name in "ab"]
    frozen_pid = harness.wait_for_fault("freeze")
    successor, frozen = sorted(agents, key=lambda agent: agent.process.pid == frozen_pid)
    options = ("--etcd", etcd.urls[0], "--job-id", JOB_ID)
    message = harness.start_command("stop", *options).wait_for_exit().stderr
    successor.wait_for_exit(75)
    frozen.process.send_signal(signal.SIGCONT)
    frozen.wait_for_exit(75)
    status = json.loads(harness.start_command("status", *options, "--json").wait_for_exit().stdout)
    assert f"Step {status['committed_step']} is committed" in message
