"""Another history with the same job ID never stands in for the commit of the leaving hosts."""

import pytest

from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from tests.checkpoint.test_decommission import check_restore_without, decommission_hosts
from tests.support.checkpoints import CheckpointCluster, Host


def add_other_history(cluster, step_count, commit_count=1):
    """Start host 9, which has been in no generation, on the directory of another run."""
    with CheckpointCluster(cluster.directory, seed=1) as other:
        other.begin_generation([9])
        for _ in range(step_count):
            other.update_rows(1.0)
        for _ in range(commit_count):
            other.commit()
    cluster.hosts[9] = Host(cluster.job, cluster.layouts, cluster.directory / "host-9")
    return other.head


def check_other_history(cluster, head):
    with open_commit([str(cluster.hosts[9].directory)]) as commit:
        assert (commit.head, verify_commit(commit)["problems"]) == (head, [])


@pytest.mark.parametrize("has_stored_head", [True, False])
@pytest.mark.parametrize("host_count", [1, 3])
def test_spare_with_a_longer_history_releases_no_member(cluster, host_count, has_stored_head):
    cluster.begin_generation(range(host_count))
    cluster.train(fraction=1.0)
    other_head = add_other_history(cluster, 10)
    if not has_stored_head:
        cluster.head = None
    view = decommission_hosts(cluster, range(host_count), [9])
    assert "another run" in (view.error_message or "") and not view.has_copied_all
    check_other_history(cluster, other_head)


@pytest.mark.parametrize(("host_count", "commit_count"), [(1, 1), (3, 2)])
def test_commit_goes_to_the_spare_without_another_history(cluster, host_count, commit_count):
    cluster.begin_generation(range(host_count), spares=[5])
    cluster.train(commit_count, fraction=1.0)
    other_head = add_other_history(cluster, 10)
    assert decommission_hosts(cluster, range(host_count), [9, 5]).error_message is None
    check_other_history(cluster, other_head)
    cluster.stop_hosts(9)
    check_restore_without(cluster, range(host_count))


def test_leaving_host_with_a_longer_history_does_not_displace_the_commit(cluster):
    cluster.begin_generation([0], spares=[5])
    cluster.train(fraction=1.0)
    other_head = add_other_history(cluster, 10)
    view = decommission_hosts(cluster, [0, 9], [5])
    assert "another run" in (view.error_message or "") and not view.has_copied_all
    check_other_history(cluster, other_head)
    check_restore_without(cluster, [0, 9])


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
def test_leaving_host_hands_over_the_commit_of_another_run(cluster):
    cluster.begin_generation([0], spares=[5])
    cluster.train(fraction=1.0)
    other_head = add_other_history(cluster, 10)
    decommission_hosts(cluster, [9], [0, 5])
    assert list(cluster.hosts[5].directory.rglob(other_head.manifest.name))


def test_incomplete_commit_is_copied_without_the_pieces_of_another_history(cluster):
    cluster.begin_generation(range(5), spares=[5])
    cluster.train(fraction=1.0)
    cluster.stop_hosts(2, 3, 4)
    add_other_history(cluster, 10, commit_count=4)
    view = decommission_hosts(cluster, [0, 1, 9], [5])
    assert "cannot be restored" in view.error_message and not view.has_copied_all
    cluster.destroy_hosts(0, 1, 3, 4, 9)
    cluster.begin_generation([2, 5])


@pytest.mark.parametrize("leaving_number", [0, 1])
def test_successor_of_the_head_in_a_restored_etcd_is_copied(cluster, leaving_number):
    cluster.begin_generation(range(2))
    cluster.train(fraction=1.0)
    restored_head = cluster.head
    cluster.train(2)
    cluster.hosts[5] = Host(cluster.job, cluster.layouts, cluster.directory / "host-5")
    head, cluster.head = cluster.head, restored_head
    assert decommission_hosts(cluster, [leaving_number], [1 - leaving_number]).error_message is None
    assert decommission_hosts(cluster, [1 - leaving_number], [5]).error_message is None
    cluster.head = head
    check_restore_without(cluster, [0, 1])
