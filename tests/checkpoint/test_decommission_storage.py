"""No single blocked disk, slow host or hung `commit.url` delays the copies of a decommission."""

import contextlib
import errno
import threading

import pytest

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.redundancy import piece_copier
from shardembed.system.threads import start_thread
from tests.checkpoint.test_decommission import check_restore_without
from tests.support.checkpoints import CheckpointCluster, build_job, inject_faults
from tests.support.replication import ReplicationRun, decommission_hosts

TIMEOUT_SECONDS = 60


def is_commit_readable(cluster, numbers):
    checkpointers = [cluster.hosts[number].checkpointer for number in numbers]
    inventories = [checkpointer.get_inventory() for checkpointer in checkpointers]
    with contextlib.suppress(CommitUnavailableError):
        return bool(CommitCoordinator(checkpointers[0], cluster.head, inventories).manifest)
    return False


@contextlib.contextmanager
def block_operations(point_name, directory_name, on_blocked=lambda: None):
    unblocked = threading.Event()

    def block_operation(name, path=None, **context):
        if name == point_name and directory_name in path.parts:
            on_blocked()
            unblocked.wait()

    with inject_faults(block_operation):
        try:
            yield
        finally:
            unblocked.set()


@pytest.fixture(autouse=True)
def disable_stall_timeout(monkeypatch):
    monkeypatch.setattr(piece_copier, "STALL_SECONDS", 10 * TIMEOUT_SECONDS)


@pytest.mark.parametrize("is_known", [True, False])
def test_receiver_with_a_blocked_disk_delays_no_decommission(cluster, is_known):
    cluster.begin_generation(range(3), spares=[3, 4])
    cluster.train(fraction=1.0)
    run = ReplicationRun(cluster, range(3), [3, 4])
    run.blocked = [3] * is_known
    with block_operations("commit.create", "host-3", lambda: run.blocked.append(3)):
        assert run.finish_decommission().error_message is None
    check_restore_without(cluster, range(4))


def test_only_receiver_is_used_although_its_disk_is_reported_as_blocked(cluster):
    cluster.begin_generation(range(3), spares=[3])
    cluster.train(fraction=1.0)
    run = ReplicationRun(cluster, range(3), [3])
    run.blocked = run.slow = [3]
    assert run.finish_decommission().error_message is None
    check_restore_without(cluster, range(3))


def test_commit_is_readable_before_a_slow_receiver_copies_a_piece(cluster):
    cluster.begin_generation(range(3), spares=[3, 4])
    cluster.train(fraction=1.0)
    run = ReplicationRun(cluster, range(3), [3, 4])
    run.slow = [3]
    with block_operations("commit.create", "host-3"):
        run.start_decommission()
        run.run_until(lambda: is_commit_readable(cluster, [4]))
    assert run.finish_decommission().error_message is None
    check_restore_without(cluster, range(4))


def test_fast_receiver_replaces_a_slow_one_that_was_not_reported(cluster):
    cluster.begin_generation(range(3), spares=[3, 4])
    cluster.train(fraction=1.0)
    run = ReplicationRun(cluster, range(3), [3, 4], timeout_seconds=4)
    with block_operations("commit.create", "host-3"):
        run.start_decommission()
        run.run_until(lambda: is_commit_readable(cluster, [4]))
    assert run.finish_decommission().error_message is None
    check_restore_without(cluster, range(4))


@pytest.mark.parametrize("fault", ["hung listing", "hung read", "failed listing"])
def test_cached_files_are_copied_while_the_url_is_unreadable(tmp_path, monkeypatch, fault):
    unblocked = threading.Event()

    def fail_call(*arguments):
        if fault.startswith("hung"):
            unblocked.wait()
        raise OSError(errno.EIO, "Input/output error")

    with CheckpointCluster(tmp_path, build_job(url=str(tmp_path / "shared"))) as cluster:
        cluster.begin_generation(range(3))
        cluster.train(fraction=1.0)
        cluster.list_files()
        store = cluster.hosts[0].checkpointer.locations.shared_store
        monkeypatch.setattr(store, "read_range" if "read" in fault else "list_files", fail_call)
        try:
            view = ReplicationRun(cluster, [0], [1, 2], timeout_seconds=2).finish_decommission()
        finally:
            unblocked.set()
        assert view.error_message is None
        cluster.job = build_job()
        check_restore_without(cluster, [0])


def test_hung_deletion_at_the_url_does_not_block_a_receiver(tmp_path):
    blocked = threading.Event()
    with CheckpointCluster(tmp_path, build_job(url=str(tmp_path / "shared"))) as cluster:
        cluster.begin_generation(range(3))
        cluster.train(fraction=1.0)
        cluster.list_files()
        with block_operations("commit.delete", "shared", blocked.set):
            cluster.train(fraction=1.0)
            assert blocked.wait(TIMEOUT_SECONDS)
            assert decommission_hosts(cluster, [1, 2], [0]).error_message is None
        check_restore_without(cluster, [1, 2])


def test_copies_take_the_space_of_a_commit_that_was_never_published(cluster):
    def fill_disk(name, path=None, **context):
        if name == "commit.write" and any(cluster.directory.glob("host-3/commits/*-c000001-*")):
            raise OSError(errno.ENOSPC, "No space left on device")

    cluster.begin_generation(range(4))
    cluster.train(fraction=1.0)
    cluster.update_rows(1.0)
    cluster.take_snapshot()
    for future in cluster.futures:
        future.result()
    run = ReplicationRun(cluster, range(3), [3], generation_number=cluster.generation)
    with inject_faults(fill_disk):
        assert "No space" in run.finish_decommission().error_message
        run.start_decommission()
        assert run.finish_decommission().error_message is None
    check_restore_without(cluster, range(3))


def test_requests_of_a_peer_and_of_the_coordinator_do_not_cancel_each_other(cluster):
    cluster.begin_generation(range(3), spares=[3])
    cluster.train(fraction=1.0)
    blocked, copier = threading.Event(), cluster.hosts[3].checkpointer.piece_copier
    path = cluster.list_files("*.full", 0)[0]
    copy = piece_copier.PieceCopy(path.name, path.stat().st_size, cluster.hosts[0].server.address)
    request = piece_copier.CopyRequest([copy], [], None, 0, is_from_peer=True)
    with block_operations("commit.create", "host-3", blocked.set):
        result = start_thread("copy", copier.handle_request, request)
        blocked.wait()
        copier.handle_request(piece_copier.CopyRequest([], [], None, 0))
    assert result.result() == piece_copier.CopyResult()
    assert cluster.list_files(path.name, 3)[0].read_bytes() == path.read_bytes()
