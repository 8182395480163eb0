"""Agents that have a signal repair the last commit before they exit."""

import itertools

from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from tests.cluster.test_preemption import destroy_host, list_others, send_notice
from tests.support.checkpoints import flip_byte


def test_agent_replaces_its_corrupt_files_at_the_url(harness, etcd):
    url = harness.directory / "url"
    harness.write_job(300, commit={"interval_steps": 1000, "url": str(url)})
    harness.add_step_delay()
    harness.faults.add_rule("step", "cluster.step", "delay", step=3)
    harness.faults.add_rule("confirmation", "commit.confirmation", "block", after_rule="step")
    agent = harness.start_agent("a", etcd, 1)
    harness.wait_for_fault("step")
    agent.process.terminate()
    harness.wait_for_fault("confirmation")
    for path in url.glob("*-h0-*"):
        flip_byte(path, 10)
    harness.faults.release("confirmation")
    assert agent.get_summary(75)["committed_step"] >= 3
    assert "is corrupt at commit.url" in agent.stderr
    with open_commit([str(url)]) as commit:
        assert verify_commit(commit)["problems"] == []


def test_members_repair_a_loss_if_all_are_leaving(harness, etcd):
    harness.write_job(24, commit={"interval_steps": 8, "local_snapshot_seconds": 0})
    harness.add_step_barrier(10)
    harness.faults.add_rule(
        "restore", "cluster.phase", "block", phase="training", after_rule="barrier"
    )
    # No agent is released between the first signal and the last.
    harness.faults.add_rule("hand-over", "cluster.decommission", "block", is_repeated=True)
    agents = {name: harness.start_agent(name, etcd, 5) for name in "abcde"}
    blocked_pid = harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=8)
    names = [
        name for name in list_others(harness, agents) if agents[name].process.pid != blocked_pid
    ]
    destroy_host(harness, agents, names[0])
    harness.faults.release("barrier")
    harness.wait_for_fault("restore")
    directories = [harness.state_directory / name for name in agents]
    for agent in send_notice(agents, list(agents)).values():
        assert agent.get_summary(75)["committed_step"] == 8
    for locations in itertools.combinations(directories, 2):
        with open_commit(list(map(str, locations))) as commit:
            assert commit.head.step == 8
            # It raises an error unless the two disks restore the rows.
            assert all(each.endswith("is missing") for each in verify_commit(commit)["problems"])
