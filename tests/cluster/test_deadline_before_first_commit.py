"""A time of day in `training.deadline` is fixed at the first start, also without a commit."""

import json

import pytest

from tests.support.clusters import wait_until


@pytest.mark.parametrize("is_same_job", [True, False])
def test_restart_before_the_first_commit_keeps_the_deadline(harness, etcd, is_same_job):
    def read_deadline_time():
        path = harness.state_directory / "a" / "status.json"
        return json.loads(path.read_text())["deadline_time"]

    def start_agent(time_zone, *options):
        options += ("--set", 'training.deadline="06:00"')
        prefix = ("env", f"TZ={time_zone}")
        return harness.start_agent("a", etcd, 1, *options, command_prefix=prefix)

    harness.write_job(4)
    harness.faults.add_rule("restore", "cluster.command", "block", command="Restore")
    agent = start_agent("UTC0")
    harness.wait_for_fault("restore")
    first_deadline_time = wait_until(read_deadline_time, "the deadline in the status")
    agent.kill()
    # Another zone moves the next occurrence, as a restart after the deadline does.
    options = () if is_same_job else ("--set", "optimizer.dense.lr=0.005")
    start_agent("UTC5", *options).wait_for_exit()
    assert (read_deadline_time() == first_deadline_time) == is_same_job
