"""A joining host loads a commit before its confirmation, which may never come."""

import contextlib

import pytest

from shardembed.checkpoint import committer
from shardembed.checkpoint.assignment import drop_absent_pieces
from shardembed.checkpoint.compaction import SegmentUsage, select_retired_segments
from shardembed.checkpoint.early_segments import CommitRequest
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.errors import PeerError
from shardembed.planner.cost.memory import COMMIT_FILE_FACTOR
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread
from tests.checkpoint.test_restore import count_chunk_reads
from tests.support.checkpoints import Host, build_row_wise_plan


def request_commit(cluster, delay_seconds=0.0):
    request = CommitRequest(cluster.generation, cluster.head.sequence + 1, delay_seconds)
    members = [host.checkpointer.rows for host in cluster.members]
    tasks = [start_thread("request", member.request_commit, request) for member in members]
    for member in members:
        while not member.is_commit_requested:
            assert not any(task.done() for task in tasks)
        assert member.get_step_delay() == 0
    cluster.take_snapshot()
    assert not any(member.is_commit_requested for member in members)
    return [task.result() for task in tasks]


def preload_next_commit(cluster, part_count=3):
    cluster.begin_generation(range(3))
    cluster.train(2)
    cluster.update_rows()
    parts = request_commit(cluster)
    host = cluster.hosts[3] = Host(cluster.job, cluster.layouts, cluster.directory / "host-3")
    plan, sequence = build_row_wise_plan(cluster.layouts, 1), cluster.head.sequence
    for count in range(part_count + 1):
        segments = [
            *cluster.coordinator.manifest.segments,
            *(each.segment for each in parts[:count]),
        ]
        host.checkpointer.restorer.preload_shards(
            host.store, plan, 0, segments, sequence, Cancellation()
        )


def test_segments_that_were_not_loaded_early_are_read_later(cluster):
    preload_next_commit(cluster, 1)
    cluster.finish_commit()
    cluster.train()
    cluster.begin_generation([3])  # This compares all rows.


def test_commit_that_was_loaded_early_is_not_read_again(cluster):
    preload_next_commit(cluster)
    cluster.finish_commit()
    assert count_chunk_reads(cluster, [3]) == 0  # This also compares all rows.


def test_rows_that_a_compaction_rewrote_are_read_only_from_the_new_segment(cluster, monkeypatch):
    preload_next_commit(cluster)
    cluster.finish_commit()
    cluster.update_rows(0.1)
    first_sequence = cluster.coordinator.manifest.segments[0].sequence
    monkeypatch.setattr(
        committer,
        "select_retired_segments",
        lambda usages, *_: {item.name for item in usages if f"c{first_sequence:06}" in item.name},
    )
    cluster.commit()
    segments = cluster.coordinator.manifest.segments
    assert first_sequence < segments[0].sequence < cluster.head.sequence
    assert count_chunk_reads(cluster, [3]) == len(segments) + 3  # Indices, and the new rows.


@pytest.mark.parametrize("later_commit_count", [0, 1, 2])
def test_rows_of_an_abandoned_commit_are_replaced(cluster, later_commit_count):
    preload_next_commit(cluster)
    cluster.begin_generation(range(3))
    cluster.train(later_commit_count)  # The first has the sequence of the abandoned one.
    cluster.begin_generation([3])  # This compares all rows.
    cluster.train()


def test_steps_are_delayed_during_a_requested_commit_and_until_the_next_request(cluster):
    cluster.begin_generation([0])
    cluster.train()
    get_delay = cluster.members[0].checkpointer.rows.get_step_delay
    assert get_delay() == 0
    request_commit(cluster, delay_seconds=600)
    assert get_delay() == 600
    cluster.finish_commit()
    assert 0 < get_delay() < 600
    cluster.commit()
    assert get_delay() == 0


def test_request_of_another_generation_or_a_replaced_commit_is_refused(cluster):
    cluster.begin_generation([0])
    cluster.train(2)
    for generation, sequence in ((cluster.generation - 1, 2), (cluster.generation, 0)):
        with pytest.raises(PeerError):
            cluster.members[0].checkpointer.rows.request_commit(
                CommitRequest(generation, sequence, 0.0)
            )


@pytest.mark.parametrize(("segment_count", "is_exceeded"), [(19, False), (20, True)])
def test_deferred_compaction_has_a_limit(segment_count, is_exceeded):
    usages = [SegmentUsage(str(index), 40, 1.0, False) for index in range(segment_count)]
    assert select_retired_segments(usages, 60)
    assert bool(select_retired_segments(usages, 60, is_deferred=True)) == is_exceeded


@pytest.mark.parametrize(("dead_bytes", "is_exceeded"), [(90, False), (110, True), (140, True)])
def test_commits_before_a_join_fit_the_planned_disk_space(dead_bytes, is_exceeded):
    usages = [SegmentUsage("old", 40, 40 / (40 + dead_bytes), False)]
    retired = select_retired_segments(usages, 60, is_deferred=True)
    stored_bytes = 100 if retired else 100 + dead_bytes
    assert stored_bytes + 100 <= COMMIT_FILE_FACTOR * 100  # The next commit may write all rows.
    assert bool(retired) == is_exceeded


@pytest.mark.parametrize("is_dropped", [True, False])
def test_pieces_of_a_deleted_disk_are_not_reported_as_corrupt(cluster, is_dropped):
    cluster.begin_generation(range(3))
    cluster.train()
    host, segments = cluster.hosts[1], cluster.coordinator.manifest.segments
    host.checkpointer.maintainer.set_referenced_files({}, True)  # As in a new agent.
    for path in cluster.list_files(host=1):
        path.unlink()
    host.checkpointer.restorer.discard_rows()
    if is_dropped:
        segments = [drop_absent_pieces(item, host.server.address, ()) for item in segments]
    plan = build_row_wise_plan(cluster.layouts, 1)
    host.checkpointer.restorer.preload_shards(host.store, plan, 0, segments, 0, Cancellation())
    assert bool(host.checkpointer.get_inventory().corrupt_files) != is_dropped


@pytest.mark.parametrize("absent_count", [2, 3])
def test_preload_reads_no_piece_of_an_absent_host(cluster, absent_count):
    cluster.begin_generation(range(3), spares=[3])
    cluster.train()
    host, segments = cluster.hosts[3], cluster.coordinator.manifest.segments
    absent = [member.server.address for member in cluster.members[:absent_count]]
    arguments = build_row_wise_plan(cluster.layouts, 1), 0, segments, cluster.head.sequence
    with pytest.raises(CommitUnavailableError) if absent_count == 3 else contextlib.nullcontext():
        host.checkpointer.restorer.preload_shards(host.store, *arguments, Cancellation(), absent)
    cluster.begin_generation([3])  # This compares all rows.
