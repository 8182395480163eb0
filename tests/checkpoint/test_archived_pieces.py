"""The only spare archives its part of a longer history that has already lost two hosts."""

import errno
import os
import shutil
from unittest.mock import Mock

import pytest

from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.histories import archive_history
from tests.checkpoint.test_hand_over import hand_over_files
from tests.checkpoint.test_receiver_histories import (
    add_longer_history,
    check_commit,
    list_archives,
    train_members,
)
from tests.support.checkpoints import Host


@pytest.fixture
def longer_head(cluster):
    """Hosts 5 and 6 are lost, 7 and 9 are absent, and 8 has taken the files of leaving hosts."""
    head = add_longer_history(cluster, "job", range(5, 10), [8])
    train_members(cluster, range(3))
    assert hand_over_files(cluster, range(3), [8]).error_message is None
    check_commit([cluster.hosts[8].directory], cluster.head)
    return head


def test_copy_of_the_archive_restores_the_longer_history(cluster, longer_head):
    (archive,) = list_archives(cluster)
    shutil.copytree(archive, cluster.directory / "host-10" / "commits")
    check_commit([cluster.directory / f"host-{number}" for number in (7, 9, 10)], longer_head)


def restore_head(cluster, head, members, spares=()):
    cluster.stop_hosts(*list(cluster.hosts))
    cluster.head, cluster.committed_model = head, cluster.models[head]
    cluster.begin_generation(members, spares=spares)


@pytest.mark.parametrize(("members", "spares"), [([7, 8, 9], []), ([8, 7, 9], []), ([7, 9], [8])])
def test_returning_hosts_restore_the_longer_history(cluster, longer_head, members, spares):
    (archive,), shorter_head = list_archives(cluster), cluster.head
    archived_paths = set(archive.iterdir())
    restore_head(cluster, longer_head, members, spares)
    check_commit([host.directory for host in cluster.hosts.values()], longer_head)
    cluster.train(2)
    check_commit([host.directory for host in cluster.members], cluster.head)
    check_commit(set(list_archives(cluster)) - {archive}, shorter_head)
    assert set(archive.iterdir()) == archived_paths


def test_archive_is_read_on_a_file_system_without_hard_links(cluster, longer_head, monkeypatch):
    monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.EPERM, "no hard links")))
    restore_head(cluster, longer_head, [7, 8, 9])
    cluster.train(2)
    restore_head(cluster, cluster.head, [7, 8, 9])


def test_linked_pieces_can_be_archived_again(cluster, longer_head):
    restore_head(cluster, longer_head, [7, 8, 9])
    directory = cluster.hosts[8].checkpointer.locations.directory
    archive_history(directory, longer_head)
    assert not directory.list_files()


def start_hosts(cluster, numbers):
    for number in numbers:
        directory = cluster.directory / f"host-{number}"
        cluster.hosts[number] = Host(cluster.job, cluster.layouts, directory)


@pytest.mark.parametrize("empty_spares", [[], [4]])
def test_leaving_host_hands_over_required_archived_pieces(cluster, longer_head, empty_spares):
    start_hosts(cluster, [7, 9, *empty_spares])
    view = hand_over_files(cluster, [8], [7, 9, *empty_spares])
    check_commit([cluster.hosts[number].directory for number in (7, 9)], longer_head)
    if empty_spares:
        assert view.error_message is None
        check_commit([cluster.hosts[4].directory], cluster.head)
    else:
        assert "another history" in view.error_message and not view.has_copied_all
    cluster.destroy_hosts(8)
    restore_head(cluster, longer_head, [7, 9, *empty_spares])


@pytest.mark.parametrize("empty_spares", [[], [4]])
def test_failed_copy_of_archived_pieces_releases_no_host(
    cluster, longer_head, empty_spares, monkeypatch
):
    start_hosts(cluster, [7, 9, *empty_spares])
    for number in (7, 9):
        directory = cluster.hosts[number].checkpointer.locations.directory
        error = OSError(errno.ENOSPC, "no space left on device")
        monkeypatch.setattr(directory, "publish_contents", Mock(side_effect=error))
    view = hand_over_files(cluster, [8], [7, 9, *empty_spares])
    assert view.error_message and not view.has_copied_all
    assert len(list_archives(cluster)) == 1


def test_archive_of_a_leaving_host_is_a_source_for_the_stored_head(cluster, longer_head):
    start_hosts(cluster, [7, 9])
    cluster.head = longer_head
    assert hand_over_files(cluster, [8], [7, 9]).error_message is None
    check_commit([cluster.hosts[number].directory for number in (7, 9)], longer_head)


def test_archive_of_an_incomplete_history_does_not_block_a_hand_over(cluster, longer_head):
    start_hosts(cluster, [7])
    assert hand_over_files(cluster, [8], [7]).error_message is None
    check_commit([cluster.hosts[7].directory], cluster.head)


@pytest.mark.xfail(
    strict=True,
    raises=CommitUnavailableError,
    reason="journal/bug-leaving-host-drops-archived-pieces.md",
)
def test_archived_pieces_are_handed_over_before_their_history_is_restorable(cluster, longer_head):
    start_hosts(cluster, [4])
    assert hand_over_files(cluster, [8], [4]).error_message is None
    cluster.destroy_hosts(8)
    restore_head(cluster, longer_head, [4, 7, 9])


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bug-hand-over-ignores-archives-of-receivers.md",
)
def test_hand_over_counts_the_archived_pieces_of_a_receiver(cluster, longer_head):
    start_hosts(cluster, [7, 9])
    cluster.head = longer_head
    assert hand_over_files(cluster, [7, 9], [8]).error_message is None


def test_file_with_the_prefix_of_an_archive_hides_no_archive(cluster, longer_head):
    (archive,) = list_archives(cluster)
    archive.with_name("history-backup.tar.gz").touch()
    restore_head(cluster, longer_head, [7, 8, 9])
