"""The only spare archives its part of a longer history that has already lost two hosts."""

import shutil

import pytest

from shardembed.checkpoint.errors import CommitUnavailableError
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


@pytest.mark.xfail(
    strict=True, raises=CommitUnavailableError, reason="no agent serves its archived pieces"
)
def test_returning_hosts_restore_the_longer_history(cluster, longer_head):
    cluster.stop_hosts(*list(cluster.hosts))
    cluster.head = longer_head
    cluster.begin_generation([7, 8, 9])
