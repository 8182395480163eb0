"""A leaving agent that cannot read `commit.url` lets another agent verify its files there."""

from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from tests.cluster.test_preemption import delete_disks
from tests.support.checkpoints import flip_byte
from tests.support.cluster_faults import FaultRules


def test_peer_replaces_the_corrupt_files_of_an_agent_that_cannot_read_the_url(harness, etcd):
    url, faults = harness.directory / "url", harness.faults
    harness.write_job(300, commit={"interval_steps": 1000, "url": str(url)})
    harness.add_step_delay()
    faults.add_rule("release", "agent.launched", "predict_slow_transfers")
    faults.add_rule("step", "cluster.step", "delay", step=3)
    faults.add_rule("hand-over", "cluster.decommission", "block")
    # A restore would read the files before the leaving agent has exited.
    faults.add_rule("restore", "cluster.phase", "block", phase="restoring", after_rule="hand-over")
    coordinator = harness.start_agent("a", etcd, 2)
    harness.wait_for_event("coordinator_elected")
    harness.faults = FaultRules(harness.directory / "leaving-faults")
    harness.faults.add_rule("signal", "cluster.signal_announced", "delay")
    harness.faults.add_rule(
        "read", "commit.read", "fail_io", path=str(url), is_repeated=True, after_rule="signal"
    )
    agent = harness.start_agent("b", etcd, 2)
    harness.faults = faults
    harness.wait_for_fault("step")
    agent.process.terminate()
    harness.wait_for_fault("hand-over")
    host_index = harness.read_events("training_started", host="b")[-1]["host_index"]
    paths = list(url.glob(f"*-h{host_index}-*"))
    assert paths
    for path in paths:
        flip_byte(path, 10)
    faults.release("hand-over")
    delete_disks(harness, {"b": agent})
    assert "Cannot verify the commit files" in agent.stderr
    with open_commit([str(url)]) as commit:
        assert commit.head.step >= 3
        assert verify_commit(commit)["problems"] == []
    faults.release("restore")
    faults.release("delay")
    harness.check_result(coordinator)
