"""Histories that 0.4.0 began have no ID, so a later sequence does not prove a successor."""

import pytest

from shardembed.checkpoint import coordinator
from tests.checkpoint.test_hand_over import check_restore_without, hand_over_files
from tests.checkpoint.test_receiver_histories import (
    add_longer_history,
    check_commit,
    list_archives,
    set_model,
)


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
