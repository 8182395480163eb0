"""A spare with a longer history takes the only copies of leaving hosts, and keeps its own files."""

import shutil
from types import SimpleNamespace

import msgspec
import pytest

from shardembed.checkpoint import coordinator
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.cluster.common.cluster_state import ClusterState
from shardembed.cluster.common.identity import JobIdentity
from shardembed.cluster.coordinator.unrelated_histories import exclude_unrelated_histories
from shardembed.data.listing import Listing
from shardembed.planner.statistics import Statistics
from tests.checkpoint.test_early_copies import EarlyHandOverRun
from tests.checkpoint.test_hand_over import check_restore_without, hand_over_files
from tests.support.checkpoints import CheckpointCluster, Host


@pytest.fixture(params=["0.4.0", "0.4.1"])
def release(request, monkeypatch):
    if request.param == "0.4.0":
        monkeypatch.setattr(coordinator, "create_history_id", lambda origin_hash: "")


def set_model(cluster, fingerprint):
    identity = JobIdentity({}, Listing("train", (), 0, 0, "input"), fingerprint, {})
    state = ClusterState(identity, Statistics(0, (), ()), None, "", (), ())
    cluster.cluster_state, cluster.origin_hash = msgspec.msgpack.encode(state), fingerprint


def add_longer_history(cluster, fingerprint, numbers, started_numbers):
    """Return the head of another run on `numbers`, of which `started_numbers` join as spares."""
    with CheckpointCluster(cluster.directory, seed=1) as other:
        set_model(other, fingerprint)
        other.begin_generation(numbers)
        other.train(4, fraction=1.0)
    cluster.models |= other.models
    for number in started_numbers:
        cluster.hosts[number] = Host(
            cluster.job, cluster.layouts, cluster.directory / f"host-{number}"
        )
    return other.head


def train_members(cluster, numbers):
    spares, cluster.hosts = cluster.hosts, {}  # They join after the start of the generation.
    set_model(cluster, "job")
    cluster.begin_generation(numbers)
    cluster.train(fraction=1.0)
    cluster.hosts |= spares


def list_archives(cluster):
    return sorted(cluster.directory.glob("host-*/commits/history-*"))


def check_commit(directories, head):
    with open_commit(list(map(str, directories))) as commit:
        assert (commit.head, verify_commit(commit)["model_digest"]) == (head, head.model_digest)


@pytest.mark.parametrize("is_more_recent", [False, True])
def test_spare_archives_another_job_and_takes_the_commit(cluster, release, is_more_recent):
    if is_more_recent:
        train_members(cluster, range(3))
    other_head = add_longer_history(cluster, "other", [9], [9])
    if not is_more_recent:
        train_members(cluster, range(3))
    cluster.hosts[9].checkpointer.logged_step = other_head.step
    assert hand_over_files(cluster, range(3), [9]).error_message is None
    assert cluster.hosts[9].checkpointer.get_inventory().reported_step == -1
    check_restore_without(cluster, range(3))
    check_commit(list_archives(cluster), other_head)


def test_most_recent_history_is_not_archived_without_a_stored_head(cluster, release):
    train_members(cluster, [0])
    other_head = add_longer_history(cluster, "other", [9], [9])
    cluster.head = None
    view = hand_over_files(cluster, [0], [9])
    assert "another history" in view.error_message and not view.has_copied_all
    check_commit([cluster.hosts[9].directory], other_head)


def test_complete_history_of_the_same_job_is_not_replaced_by_a_shorter_one(cluster, release):
    other_head = add_longer_history(cluster, "job", [9], [9])
    train_members(cluster, [0])
    view = hand_over_files(cluster, [0], [9])
    assert "another history" in view.error_message and not view.has_copied_all
    check_commit([cluster.hosts[9].directory], other_head)


@pytest.mark.parametrize("has_empty_spare", [False, True])
def test_incomplete_history_is_archived_on_one_host_as_a_last_resort(
    cluster, release, has_empty_spare
):
    other_head = add_longer_history(cluster, "job", range(5, 10), [8, 9])
    train_members(cluster, range(3))
    for number in (8, 9):
        cluster.hosts[number].checkpointer.logged_step = other_head.step
    if has_empty_spare:
        cluster.hosts[4] = Host(cluster.job, cluster.layouts, cluster.directory / "host-4")
    receiver = 4 if has_empty_spare else 8
    view = hand_over_files(cluster, range(3), sorted({receiver, 8, 9}))
    assert view.error_message is None
    check_commit([cluster.hosts[receiver].directory], cluster.head)
    archives = list_archives(cluster)
    assert len(archives) == (0 if has_empty_spare else 1)
    assert cluster.hosts[8].checkpointer.get_inventory().reported_step == other_head.step
    directories = [cluster.directory / f"host-{number}" for number in (5, 6, 8)]
    check_commit([*directories[:2], *(archives or directories[2:])], other_head)


def test_other_history_of_a_leaving_host_does_not_displace_the_commit(cluster, release):
    other_head = add_longer_history(cluster, "other", [9], [9])
    train_members(cluster, [0])
    cluster.hosts[5] = Host(cluster.job, cluster.layouts, cluster.directory / "host-5")
    view = hand_over_files(cluster, [0, 9], [5])
    assert "another history" in view.error_message and not view.has_copied_all
    check_commit([cluster.hosts[9].directory], other_head)
    check_restore_without(cluster, [0, 9])


@pytest.mark.parametrize("leaving_number", [0, 1])
def test_successor_of_a_restored_stored_head_is_handed_over(cluster, release, leaving_number):
    train_members(cluster, range(2))
    restored_head = cluster.head
    cluster.train(2)
    head, cluster.head = cluster.head, restored_head
    assert hand_over_files(cluster, [leaving_number], [1 - leaving_number]).error_message is None
    cluster.head = head
    assert not list_archives(cluster)
    check_restore_without(cluster, [leaving_number])


@pytest.mark.parametrize("has_stale_disk", [False, True])
def test_lowered_step_count_does_not_make_a_successor_another_job(cluster, release, has_stale_disk):
    train_members(cluster, [0])
    restored_head, stale_directory = cluster.head, cluster.directory / "host-1"
    cluster.list_files()
    if has_stale_disk:
        shutil.copytree(cluster.hosts[0].directory, stale_directory)
    cluster.train(2)
    cluster.list_files()
    cluster.hosts[1] = Host(cluster.job, cluster.layouts, stale_directory)
    inventories = [each.checkpointer.get_inventory() for each in cluster.hosts.values()]
    host = SimpleNamespace(
        checkpointer=cluster.hosts[1].checkpointer,
        get_prepared_job=lambda: SimpleNamespace(step_count=restored_head.step + 1),
    )
    assert exclude_unrelated_histories(host, restored_head, inventories) == inventories


def test_spare_archives_another_job_for_an_early_hand_over(cluster, release):
    other_head = add_longer_history(cluster, "other", [9], [9])
    train_members(cluster, range(3))
    EarlyHandOverRun(cluster, "012").wait_until_publishable("0129", cluster.head)
    check_restore_without(cluster, range(3))
    check_commit(list_archives(cluster), other_head)
