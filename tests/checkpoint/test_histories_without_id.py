"""Histories that 0.4.0 began have no ID, so a later sequence does not prove a successor."""

import pytest
from msgspec.structs import replace

from shardembed.checkpoint import coordinator
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.histories import has_other_start
from shardembed.cluster.coordinator.hand_over import select_protected_head
from tests.checkpoint.test_hand_over import check_restore_without, hand_over_files
from tests.checkpoint.test_histories import build_head, build_inventory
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="empty history IDs compare equal")
def test_hand_over_does_not_select_another_run_at_commit_url():
    inventories = [build_inventory(JOB_HEAD)]
    assert select_protected_head(JOB_HEAD, [JOB_HEAD], inventories, OTHER_RUN_HEAD) == JOB_HEAD
