"""A decommission succeeds only if the remaining hosts keep intact files that restore the commit."""

import errno
import threading

import pytest

from shardembed.checkpoint.redundancy.maintenance import FileMaintainer
from tests.checkpoint.test_redundancy import CORRUPTIONS, BrokenLinkClient, fail_disk
from tests.support.checkpoints import flip_byte, inject_faults
from tests.support.replication import decommission_hosts


def check_restore_without(cluster, leaving):
    """New agents restore the rows from the disks of the other hosts."""
    cluster.list_files()
    cluster.destroy_hosts(*leaving)
    remaining = list(cluster.hosts)
    cluster.stop_hosts(*remaining)
    cluster.begin_generation(remaining)


@pytest.mark.parametrize(("host_count", "leaving_count"), [(2, 1), (3, 1), (3, 2), (5, 2), (5, 3)])
def test_undetected_corruption_on_the_remaining_hosts_is_replaced(
    cluster, host_count, leaving_count
):
    cluster.begin_generation(range(host_count))
    cluster.train(fraction=1.0)
    leaving, remaining = range(leaving_count), range(leaving_count, host_count)
    # As many disks as the commit tolerates have a wrong byte in every piece.
    for number in remaining[:2]:
        for path in cluster.list_files("*-h[0-9]*", number):
            flip_byte(path, 50)
    assert decommission_hosts(cluster, leaving, remaining).error_message is None
    check_restore_without(cluster, leaving)


@pytest.mark.parametrize("corruption", CORRUPTIONS)
def test_corrupt_copy_does_not_hide_the_intact_one(cluster, corruption):
    cluster.begin_generation([0], spares=[1])
    cluster.train(fraction=1.0)
    assert decommission_hosts(cluster, [0], [1]).error_message is None
    cluster.begin_generation([0], spares=[1])
    CORRUPTIONS[corruption](cluster.list_files("*-h0-*", 1)[0])
    cluster.hosts[1].checkpointer.maintainer.verify_files()
    assert decommission_hosts(cluster, [0], [1]).error_message is None
    check_restore_without(cluster, [0])


def test_disk_that_corrupts_every_copy_does_not_count(cluster):
    def corrupt_copy(name, path=None, **context):
        if name == "commit.synced" and path.match("*-h[0-9]*.tmp"):
            flip_byte(path, 50)

    cluster.begin_generation(range(2))
    cluster.train(fraction=1.0)
    for path in cluster.list_files("*-h[0-9]*", 1):
        flip_byte(path, 50)
    with inject_faults(corrupt_copy):
        view = decommission_hosts(cluster, [0], [1])
    assert "corrupt" in view.error_message and not view.has_copied_all


def test_copies_that_a_pending_deletion_removes_do_not_count(cluster, monkeypatch):
    cluster.begin_generation(range(3), spares=[3])
    cluster.train(fraction=1.0)
    assert decommission_hosts(cluster, range(3), [3]).error_message is None
    cluster.stop_hosts(3)
    may_delete, retain_files = threading.Event(), FileMaintainer.retain_files

    def block_deletion(name, path=None, **context):
        if name == "commit.delete" and "host-3" in path.parts:
            may_delete.wait()

    def unblock_deletion(maintainer, sequence):
        may_delete.set()
        retain_files(maintainer, sequence)

    monkeypatch.setattr(FileMaintainer, "retain_files", unblock_deletion)
    with inject_faults(block_deletion):
        try:
            cluster.begin_generation(range(3), spares=[3])  # The spare's copies are surplus.
            assert decommission_hosts(cluster, range(3), [3]).error_message is None
        finally:
            may_delete.set()
    check_restore_without(cluster, range(3))


@pytest.mark.parametrize(("host_count", "has_detour"), [(1, True), (3, False), (5, False)])
def test_broken_link_to_a_source_is_avoided(cluster, host_count, has_detour):
    cluster.begin_generation(range(host_count), spares=[9])
    cluster.train(fraction=1.0)
    locations = cluster.hosts[9].checkpointer.locations
    locations.client = BrokenLinkClient(locations.client, cluster.members[-1].server.address, True)
    if not has_detour:
        locations.router = locations.client
    assert decommission_hosts(cluster, range(host_count), [9]).error_message is None
    check_restore_without(cluster, range(host_count))


def test_only_source_without_a_route_fails_the_decommission(cluster):
    cluster.begin_generation([0], spares=[1])
    cluster.train()
    locations, address = cluster.hosts[1].checkpointer.locations, cluster.members[0].server.address
    locations.client = locations.router = BrokenLinkClient(locations.client, address, True)
    view = decommission_hosts(cluster, [0], [1])
    assert address in view.error_message and not view.has_copied_all


def test_incomplete_commit_is_copied_for_the_return_of_an_absent_host(cluster):
    cluster.begin_generation(range(5), spares=[5])
    cluster.train(fraction=1.0)
    cluster.stop_hosts(2, 3, 4)
    with fail_disk(5, "commit.write", errno.ENOSPC):
        view = decommission_hosts(cluster, [0, 1], [5])
    assert view.error_message and not view.has_copied_all
    view = decommission_hosts(cluster, [0, 1], [5])
    assert "cannot be restored" in view.error_message and view.has_copied_all
    cluster.destroy_hosts(0, 1, 3, 4)
    cluster.begin_generation([2, 5])
