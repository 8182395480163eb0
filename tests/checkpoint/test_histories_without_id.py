"""Histories that 0.4.0 began have no ID, so a later sequence does not prove a successor."""

from functools import partial
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from shardembed.checkpoint import coordinator
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.format.records import SHARED_ADDRESS, Piece, StoredFile
from shardembed.checkpoint.histories import (
    has_other_start,
    has_other_start_at_url,
    select_restored_head,
)
from tests.checkpoint.test_hand_over import check_restore_without, hand_over_files
from tests.checkpoint.test_histories import build_head
from tests.checkpoint.test_receiver_histories import (
    add_longer_history,
    check_commit,
    list_archives,
    set_model,
)

JOB_HEAD = replace(build_head("", sequence=1, step=4), time=86400)
# Committed one day before `JOB_HEAD`, so it is no successor despite its sequence and step.
OTHER_RUN_HEAD = build_head("", sequence=5, step=20)


@pytest.mark.parametrize("commit_count", [1, 4])
def test_spare_archives_an_older_history_with_fewer_steps(cluster, monkeypatch, commit_count):
    monkeypatch.setattr(coordinator, "create_history_id", lambda origin_hash: "")
    other_head = add_longer_history(cluster, "job", [9], [9])
    spares, cluster.hosts = cluster.hosts, {}
    set_model(cluster, "job")
    cluster.begin_generation(range(3))
    for _ in range(commit_count):
        cluster.step += 10
        cluster.train(fraction=1.0)
    cluster.hosts |= spares
    assert other_head.sequence >= cluster.head.sequence and other_head.step < cluster.head.step
    assert hand_over_files(cluster, range(3), [9]).error_message is None
    check_restore_without(cluster, range(3))
    check_commit(list_archives(cluster), other_head)


def test_other_run_is_detected_without_a_manifest():
    def fetch_manifest(head):
        raise CommitUnavailableError(f"no host has the manifest of step {head.step}")

    assert has_other_start(OTHER_RUN_HEAD, JOB_HEAD, fetch_manifest)


@pytest.mark.parametrize(
    ("start_time", "host_head", "is_resumed"),
    [(86000, None, True), (86401, None, False), (None, None, False), (86000, JOB_HEAD, False)],
)
def test_backup_from_before_the_move_to_a_url_needs_no_manifest(start_time, host_head, is_resumed):
    stored_head = replace(JOB_HEAD, manifest=StoredFile(0, 0, 0, (Piece("manifest", "host:1"),)))
    shared_head = replace(OTHER_RUN_HEAD, start_time=start_time, time=2 * JOB_HEAD.time)
    inventories = [Mock(head=host_head and stored_head, reported_step=-1)]
    fetch_manifest = Mock(side_effect=CommitUnavailableError("no host has the manifest"))
    is_other_run = partial(has_other_start_at_url, fetch_manifest=fetch_manifest)
    arguments = stored_head, None, inventories, shared_head, "url", is_other_run
    if is_resumed:
        assert select_restored_head(*arguments) == shared_head
    else:
        with pytest.raises(CommitUnavailableError, match="are of one run"):
            select_restored_head(*arguments)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a predecessor has the same fields")
def test_concurrent_run_from_another_url_is_detected_without_a_manifest():
    manifest = StoredFile(0, 0, 0, (Piece("manifest", SHARED_ADDRESS),))
    shared_head = replace(OTHER_RUN_HEAD, start_time=1.0, time=2 * JOB_HEAD.time)
    fetch_manifest = Mock(side_effect=CommitUnavailableError("no host has the manifest"))
    assert has_other_start_at_url(replace(JOB_HEAD, manifest=manifest), shared_head, fetch_manifest)
