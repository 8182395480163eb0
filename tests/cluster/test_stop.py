"""A job of agents stays stopped from `shardembed stop` until `shardembed resume`."""

import json

import pytest

from tests.support.clusters import JOB_ID


@pytest.mark.parametrize("is_agent_running", [True, False])
def test_restarted_agent_does_not_undo_a_stop(harness, etcd, is_agent_running):
    def run_control_command(*arguments):
        options = ("--etcd", etcd.urls[0], "--job-id", JOB_ID)
        return harness.start_command(*arguments, *options).wait_for_exit()

    harness.write_job(100)
    harness.add_step_delay()
    agent = harness.start_agent("a", etcd, 1)
    harness.wait_for_event("step_committed")
    if not is_agent_running:
        agent.process.terminate()
        agent.wait_for_exit(75)
    run_control_command("stop")
    stopped_step = agent.get_summary(75)["committed_step"]
    assert ("shardembed resume" in agent.stderr) == is_agent_running
    for restarted in [harness.start_agent(name, etcd, 1) for name in ("a", "empty-disk")]:
        assert "shardembed resume" in restarted.wait_for_exit(4).stderr
    assert len(harness.read_events("training_started")) == 1
    assert "stopped" in json.loads(run_control_command("status", "--json").stdout)["waiting_for"]
    run_control_command("resume")
    harness.faults.release("delay")
    harness.check_result(harness.start_agent("a", etcd, 1))
    assert harness.read_events("training_started")[-1]["step"] == stopped_step
    assert "not stopped" in run_control_command("resume").stderr


def test_resume_refuses_an_unknown_job(harness, etcd):
    command = harness.start_command("resume", "--etcd", etcd.urls[0], "--job-id", "absent")
    assert "no job" in command.wait_for_exit(2).stderr
