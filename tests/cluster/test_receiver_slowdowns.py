"""A member's steal time reaches the other members' writers through the coordinator's responses."""

from pathlib import Path

from shardembed.checkpoint.reader import open_commit
from tests.cluster.test_stragglers import get_faulty_host
from tests.support.clusters import wait_until

HOST_NAMES = frozenset("abcde")


def list_holders(harness):
    """Return the hosts with a piece of the segment that host 0 writes in the next commit."""
    step = max(event["step"] for event in harness.read_events("step_committed"))
    harness.wait_for_event("step_committed", lambda event: event["step"] > step)
    with open_commit([*map(str, harness.state_directory.iterdir())]) as stored:
        segments = [segment for segment in stored.manifest.segments if segment.host_index == 0]
    pieces = max(segments, key=lambda segment: segment.sequence).file.pieces
    if any(piece.is_missing for piece in pieces):  # The directories are not listed atomically.
        return list_holders(harness)
    return {Path(piece.address).relative_to(harness.state_directory).parts[0] for piece in pieces}


def test_host_with_steal_time_receives_no_stripes(harness, etcd):
    harness.write_job(1000)
    harness.add_step_delay()
    harness.faults.add_rule("slow", "cluster.step", "report_steal_time", host_index=4)
    point = "cluster.control_loop"
    harness.faults.add_rule("keep", point, "keep_stragglers", is_repeated=True)
    harness.faults.add_rule(
        "rebalance", point, "rebalance_small_commits", is_repeated=True, after_rule="checked"
    )
    for name in sorted(HOST_NAMES):
        harness.start_agent(name, etcd, len(HOST_NAMES))
    harness.wait_for_event("step_committed")
    # The stripes of a small commit delay no step.
    wait_until(lambda: list_holders(harness) == HOST_NAMES, "a segment with pieces on all hosts")
    harness.faults.mark_fired("checked")
    expected = HOST_NAMES - {get_faulty_host(harness)}
    wait_until(lambda: list_holders(harness) == expected, f"a segment with pieces on {expected}")
    assert harness.read_events("training_started")[-1]["host_count"] == len(HOST_NAMES)
