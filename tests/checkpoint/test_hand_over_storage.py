"""No single blocked disk, slow host or hung `commit.url` delays the copies of a hand-over."""

import contextlib
import errno
import threading
import time
from types import SimpleNamespace

import pytest

from shardembed.checkpoint.redundancy import piece_copier
from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.common.settings import Timeouts
from shardembed.cluster.coordinator.hand_over import HandOver
from tests.checkpoint.test_hand_over import check_restore_without
from tests.support.checkpoints import CheckpointCluster, build_job, inject_faults
from tests.support.clusters import wait_until

TIMEOUT_SECONDS = 60


class HandOverRun:
    """One attempt on the first leaving host. It begins to copy at `wait_for_view`."""

    def __init__(self, cluster, leaving, remaining, host_seconds=60):
        self._members = {
            n: MemberRecord(str(n), cluster.hosts[n].server.address, str(n), str(n))
            for n in cluster.hosts
        }
        self._leaving = leaving
        self._started, self._changed = threading.Event(), threading.Semaphore(0)
        host = SimpleNamespace(
            checkpointer=cluster.hosts[leaving[0]].checkpointer,
            timeouts=Timeouts(host_seconds=host_seconds),
            clock=SimpleNamespace(get_time=time.monotonic),
            member=None,
            events=[],
        )
        metadata = SimpleNamespace(
            fence_generation=lambda *_: self._started.wait() and cluster.head
        )
        members = ([self._members[n] for n in numbers] for numbers in (leaving, remaining))
        self._hand_over = HandOver(host, metadata, *members, None, self._changed.release)

    def report_receivers(self, blocked=(), slow=()):
        self._hand_over.observe_receivers(
            [
                Heartbeat(member=self._members[n], worker_count=1, disk_blocked_seconds=1000)
                for n in blocked
            ],
            [
                SimpleNamespace(agent_id=self._members[n].agent_id, delays_commits=True)
                for n in slow
            ],
        )

    def has_changed(self):
        return self._changed.acquire(blocking=False)

    def observe_until(self, numbers, is_expected):
        """Report the hosts `numbers` as connected until the view `is_expected`."""
        heartbeats = [
            Heartbeat(member=self._members[n], worker_count=1, is_leaving=n in self._leaving)
            for n in numbers
        ]

        def observe_agents():
            self._hand_over.observe_receivers(heartbeats, ())
            return is_expected(self._hand_over.build_view())

        self._started.set()
        wait_until(observe_agents, "the expected view of the hand-over")
        return self._hand_over.build_view()

    def wait_for_view(self, is_expected=lambda view: not view.is_running):
        self._started.set()
        while not is_expected(view := self._hand_over.build_view()):
            assert self._changed.acquire(timeout=TIMEOUT_SECONDS)
        return view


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
def test_receiver_with_a_blocked_disk_delays_no_hand_over(cluster, is_known):
    cluster.begin_generation(range(3), spares=[3, 4])
    cluster.train(fraction=1.0)
    run = HandOverRun(cluster, range(3), [3, 4])
    run.report_receivers(blocked=[3] * is_known)
    with block_operations("commit.create", "host-3", lambda: run.report_receivers(blocked=[3])):
        assert run.wait_for_view().error_message is None
    check_restore_without(cluster, range(4))


def test_only_receiver_is_used_although_its_disk_is_reported_as_blocked(cluster):
    cluster.begin_generation(range(3), spares=[3])
    cluster.train(fraction=1.0)
    run = HandOverRun(cluster, range(3), [3])
    run.report_receivers(blocked=[3], slow=[3])
    assert run.wait_for_view().error_message is None
    check_restore_without(cluster, range(3))


def test_commit_is_readable_before_a_slow_receiver_copies_a_piece(cluster):
    cluster.begin_generation(range(3), spares=[3, 4])
    cluster.train(fraction=1.0)
    run = HandOverRun(cluster, range(3), [3, 4])
    run.report_receivers(slow=[3])
    with block_operations("commit.create", "host-3"):
        run.wait_for_view(lambda view: not view.is_first_stage)
    assert run.wait_for_view().error_message is None
    check_restore_without(cluster, range(4))


def test_fast_receiver_replaces_a_slow_one_that_was_not_reported(cluster):
    cluster.begin_generation(range(3), spares=[3, 4])
    cluster.train(fraction=1.0)
    run = HandOverRun(cluster, range(3), [3, 4], host_seconds=4)
    with block_operations("commit.create", "host-3"):
        assert run.wait_for_view(lambda view: not view.is_first_stage).error_message is None
    assert run.wait_for_view().error_message is None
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
            view = HandOverRun(cluster, [0], [1, 2], host_seconds=2).wait_for_view()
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
            assert HandOverRun(cluster, [1, 2], [0]).wait_for_view().error_message is None
        check_restore_without(cluster, [1, 2])
