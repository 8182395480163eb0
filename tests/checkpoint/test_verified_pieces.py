"""Only pieces that a location lists with their full size protect a commit."""

import errno
import os
import threading
import time

import pytest

from shardembed.checkpoint import host as checkpoint_host
from shardembed.checkpoint.errors import CommitWriteError
from shardembed.checkpoint.inspection import describe_commit, verify_commit
from shardembed.checkpoint.object_store import open_store
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy import maintenance
from shardembed.cluster.agent.departure import is_head_at_url
from shardembed.redundancy.policy import LossTolerance
from tests.checkpoint.test_correlated_losses import inspect_tolerance
from tests.checkpoint.test_decommission_storage import block_operations, is_commit_readable
from tests.checkpoint.test_shared_storage import bucket_url, url  # noqa: F401
from tests.support.checkpoints import CheckpointCluster, build_job, check_commit, inject_faults
from tests.support.clusters import wait_until
from tests.support.replication import ReplicationRun, build_generation, decommission_hosts


@pytest.mark.parametrize("size_factor", [0, 0.5, 2])
def test_file_of_another_size_at_the_url_is_rewritten(tmp_path, url, size_factor):  # noqa: F811
    with CheckpointCluster(tmp_path, build_job(url=url)) as cluster:
        cluster.begin_generation(range(3))
        cluster.train(fraction=1.0)
        store = open_store(url)
        name, size = next(each for each in store.list_files().items() if "-h1-" in each[0])
        content = bytes(store.read_range(name, 0, size))
        store.publish_file(name, (2 * content)[: int(size_factor * size)])
        assert not is_head_at_url(cluster.members[1].checkpointer)
        with pytest.raises(CommitWriteError, match="missing or corrupt at commit"):
            cluster.commit()
        cluster.begin_generation(range(3))
        cluster.commit()
        check_commit([url], cluster.head)


@pytest.mark.parametrize("change", ["added", "moved", "emptied"])
def test_notice_copies_a_commit_that_the_url_lacks(tmp_path, change):
    old_url = None if change == "added" else str(tmp_path / "old")
    with CheckpointCluster(tmp_path, build_job(url=old_url)) as cluster:
        cluster.begin_generation(range(3))
        cluster.train(fraction=1.0)
        if change != "emptied":
            cluster.stop_hosts(0, 1, 2)
            cluster.job = build_job(url=str(tmp_path / "new"))
        cluster.begin_generation(range(3), spares=[3])
        for path in tmp_path.glob("old/*"):
            path.unlink(missing_ok=True)
        generation = build_generation(range(3), is_redundant=change == "emptied")
        run = ReplicationRun(cluster, range(3), [3], head=cluster.head, generation=generation)
        run.observe_cluster()
        assert run.state.is_commit_suspended
        run.run_until(lambda: run.state.is_restorable)
        assert is_commit_readable(cluster, [3])


def test_notice_copies_nothing_that_the_url_has(tmp_path):
    with CheckpointCluster(tmp_path, build_job(url=str(tmp_path / "url"))) as cluster:
        cluster.begin_generation(range(3), spares=[3])
        cluster.train(fraction=1.0)
        generation = build_generation(range(3))
        run = ReplicationRun(cluster, range(3), [3], head=cluster.head, generation=generation)
        run.run_until(lambda: run.state.is_restorable)
        assert [path.name[-5:] for path in cluster.list_files(host=3)] == ["-head"]


def test_inspect_counts_no_truncated_piece(cluster):
    cluster.begin_generation(range(3))
    cluster.train(fraction=1.0)
    paths = [cluster.list_files("*-h[0-9]-*", host) for host in range(3)]
    cluster.stop_hosts(0, 1, 2)
    for host, expected in enumerate([LossTolerance(1), LossTolerance(0), None]):
        for path in paths[host]:
            os.truncate(path, host)
        with open_commit([str(cluster.directory)]) as commit:
            description = describe_commit(commit)
        assert description["loss_tolerance"] == expected
        assert description["is_complete"] == (expected is not None)
        truncated_names = {path.name for each in paths[: host + 1] for path in each}
        assert set(description["missing_files"]) == truncated_names


def test_inspect_uses_the_failure_domain_of_each_state_directory(cluster):
    cluster.domains = dict(enumerate("abca"))
    cluster.begin_generation(range(3), spares=[3])
    cluster.train(fraction=1.0)
    assert decommission_hosts(cluster, [1, 2], [0, 3]).error_message is None
    assert inspect_tolerance(cluster, [0, 3]) == LossTolerance(1, 0)
    assert inspect_tolerance(cluster, [1, 3]) == LossTolerance(1, 1)
    for path in (cluster.directory / "host-3").iterdir():  # As in a state directory of 0.5.0.
        if path.is_file():
            path.unlink()
    assert inspect_tolerance(cluster, [0, 3]) == LossTolerance(1, None)


def raise_memory_error():
    raise OSError(errno.ENOMEM, "Cannot allocate memory")


def raise_disk_error():
    raise OSError(errno.EIO, "Input/output error")


def fail_reads(name, path=None, **context):
    if name == "commit.read" and "host-1" in path.parts:
        raise_disk_error()


def verify_with_error(cluster, monkeypatch, operation):
    checkpointer = cluster.members[1].checkpointer
    with monkeypatch.context() as patch, inject_faults(fail_reads):
        if operation == "listing":
            patch.setattr(checkpointer.locations.directory, "list_files", raise_disk_error)
        checkpointer.maintainer.verify_files()


@pytest.mark.parametrize("operation", ["listing", "read"])
def test_transient_error_rewrites_no_row(cluster, monkeypatch, operation):
    monkeypatch.setattr(maintenance, "UNREADABLE_TIMEOUT_SECONDS", 600)
    cluster.begin_generation(range(3))
    cluster.train(fraction=1.0)
    verify_with_error(cluster, monkeypatch, operation)
    assert not cluster.needs_commit
    for _ in range(2):
        cluster.commit()
        assert not any(commit.segment for commit in cluster.host_commits)


@pytest.mark.parametrize("operation", ["listing", "read"])
def test_pieces_count_as_lost_only_while_an_error_persists(cluster, monkeypatch, operation):
    monkeypatch.setattr(maintenance, "POLL_SECONDS", 600)
    monkeypatch.setattr(maintenance, "UNREADABLE_TIMEOUT_SECONDS", 0)
    cluster.begin_generation(range(3))
    cluster.train(fraction=1.0)
    verify_with_error(cluster, monkeypatch, operation)
    assert cluster.needs_commit
    cluster.members[1].checkpointer.maintainer.verify_files()
    assert not cluster.needs_commit


def test_commit_verifies_the_pieces_that_were_unreadable_at_its_snapshot(cluster, monkeypatch):
    monkeypatch.setattr(maintenance, "POLL_SECONDS", 600)
    cluster.begin_generation(range(3))
    cluster.train(fraction=1.0)
    directory = cluster.members[1].checkpointer.locations.directory
    for path in cluster.list_files("*-h[0-9]-*", 1):
        path.unlink()
    with monkeypatch.context() as patch:
        patch.setattr(directory, "list_files", raise_memory_error)
        cluster.take_snapshot()
        for future in cluster.futures:
            future.result()
    cluster.finish_commit()
    check_commit([cluster.directory / "host-1"], cluster.head)


def test_sizes_are_checked_during_a_long_checksum_scan(cluster, monkeypatch):
    monkeypatch.setattr(maintenance, "POLL_SECONDS", 600)
    cluster.begin_generation(range(3))
    cluster.train(fraction=1.0)
    monkeypatch.setattr(maintenance, "POLL_SECONDS", 0)
    read_paths = {}

    def delete_first_file(name, path=None, **context):
        if name == "commit.read" and read_paths.setdefault("first", path) != path:
            read_paths["first"].unlink(missing_ok=True)

    with inject_faults(delete_first_file):
        cluster.members[1].checkpointer.maintainer.verify_files()
    assert cluster.needs_commit


@pytest.mark.parametrize("directory_name", ["url", "host-0"])
def test_blocked_deletion_does_not_prevent_the_close(tmp_path, monkeypatch, directory_name):
    monkeypatch.setattr(checkpoint_host, "DELETION_TIMEOUT_SECONDS", 0.1)
    blocked = threading.Event()
    with CheckpointCluster(tmp_path, build_job(url=str(tmp_path / "url"))) as cluster:
        cluster.begin_generation([0])
        cluster.train()
        with block_operations("commit.delete", directory_name, blocked.set):
            cluster.train()
            blocked.wait()
            thread = threading.Thread(target=cluster.stop_hosts, args=[0], daemon=True)
            thread.start()
            thread.join(20)
            assert not thread.is_alive()


def test_close_waits_for_deletions_that_advance(tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoint_host, "DELETION_TIMEOUT_SECONDS", 2)

    def delay_deletion(name, path=None, **context):
        if name == "commit.delete" and "url" in path.parts:
            time.sleep(0.5)

    with CheckpointCluster(tmp_path, build_job(url=str(tmp_path / "url"))) as cluster:
        cluster.begin_generation(range(4))
        cluster.train(fraction=1.0)
        with inject_faults(delay_deletion):
            cluster.train(fraction=1.0)
            cluster.stop_hosts(*range(4))
    assert not list(tmp_path.glob("url/*-c000000-*"))


@pytest.mark.parametrize("defect", ["missing", "truncated"])
def test_head_counts_as_a_file_of_the_commit(cluster, defect):
    cluster.begin_generation(range(3))
    cluster.train(2)
    for host in (1, 2):
        (path,) = cluster.list_files("*-head", host)
        path.unlink() if defect == "missing" else os.truncate(path, 30)
        with open_commit([str(cluster.directory)]) as commit:
            assert describe_commit(commit)["loss_tolerance"] == LossTolerance(2 - host)
            assert len(verify_commit(commit)["problems"]) == host


def test_disk_whose_listing_is_cached_does_not_count_while_its_reads_fail(cluster, monkeypatch):
    """That is the behavior of ext4 after a shutdown."""

    def fail_read(*arguments):
        raise OSError(errno.EIO, "Input/output error")

    cluster.begin_generation(range(3))
    cluster.train()
    maintainer = cluster.members[1].checkpointer.maintainer
    maintainer.verify_files()
    with monkeypatch.context() as patch:
        patch.setattr(os, "preadv", fail_read)
        maintainer.verify_files(max_age_seconds=600)
        assert maintainer.list_unverified_files()
        assert maintainer.is_disk_unreadable
    wait_until(lambda: not maintainer.list_unverified_files(), "the next check")
    assert not maintainer.is_disk_unreadable
