"""A commit whose repair fails is discarded, and its step is committed again from memory."""

import pytest

from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit

# Few of their rows change twice, so compaction keeps every segment.
TABLES = [{"name": name, "num_embeddings": 20_000, "embedding_dim": 64} for name in "abcdef"]
SEGMENT = "-c000001-g1-h1-"


@pytest.mark.parametrize("hosts", ["2", "*"], ids=["full disk", "no piece is left"])
def test_step_is_reported_only_with_its_tolerance_and_without_a_replay(harness, hosts):
    harness.write_job(16, tables=TABLES, plan={"sharding": "row_wise", "relocation": False})
    faults = harness.faults
    faults.add_rule("frozen", "commit.create", "delay", path="-c000002-g1-h1")
    faults.add_rule("snapshot", "cluster.snapshot", "block", step=8, host_index=2)
    faults.add_rule(
        "copy", "commit.write", "fill_disk", is_repeated=True, after_rule="frozen", path=SEGMENT
    )
    faults.add_rule("next", "cluster.command", "block", command="Train", host_index=0, skip_count=1)
    command = harness.start_train(3)
    harness.wait_for_fault("frozen")
    for path in harness.state_directory.glob(f"host-{hosts}/commits/*{SEGMENT}*"):
        path.unlink()
    faults.release("snapshot")
    harness.wait_for_event("step_committed", lambda event: event["step"] >= 8)
    for host_index in range(3):
        with open_commit([str(harness.state_directory / f"host-{host_index}")]) as commit:
            assert verify_commit(commit)["model_digest"] == harness.reference[1][commit.head.step]
    faults.release("next")
    assert harness.check_result(command)["recovery_count"] == 1
    assert harness.read_events("training_started")[-1]["step"] >= 8
