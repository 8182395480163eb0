"""The only spare archives its part of a longer history that has already lost two hosts."""

import errno
import os
import shutil
from unittest.mock import Mock

import pytest

from shardembed.checkpoint.histories import archive_history
from tests.checkpoint.test_hand_over import hand_over_files
from tests.checkpoint.test_receiver_histories import (
    add_longer_history,
    check_commit,
    list_archives,
    train_members,
)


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
