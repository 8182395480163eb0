"""A slow receiver delays no other stripe, and a file that omits it keeps its loss tolerance."""

import contextlib
import errno
import itertools
import math
import threading
import time
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.format.names import FileName
from shardembed.checkpoint.format.records import Piece
from shardembed.checkpoint.pacing import CommitPace, CommitPacer
from shardembed.checkpoint.redundancy import piece_sender
from shardembed.redundancy.groups import RedundancyGroup, assign_groups, build_groups
from shardembed.redundancy.policy import LossTolerance, build_loss_policy
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread
from tests.checkpoint.test_correlated_losses import get_status_tolerance, inspect_tolerance
from tests.support.checkpoints import CheckpointCluster, build_job, check_commit, inject_faults
from tests.support.clusters import wait_until

MIB = 2**20


def begin_file(cluster, content, loss_count, pace=None):
    """Write `content` from the first member to all. Return the future of its `StoredFile`."""
    checkpointer = cluster.members[0].checkpointer
    group = RedundancyGroup(tuple(host.server.address for host in cluster.members), loss_count)
    name = FileName(checkpointer.job_tag, 0, cluster.generation, "h0")
    pacer = CommitPacer(cancellation := checkpointer.rows.cancellation)
    pacer.pace = pace or CommitPace()
    writer = checkpointer.files.create_writer(name, group, cancellation, pacer=pacer)
    return start_thread("file", writer.write_file, lambda stream: stream.append(content))


def check_stripes(cluster, file, content):
    """The first stripes give `content`, and so do the last."""
    count = file.data_stripe_count
    for kept in (file.pieces[1 : 1 + count], file.pieces[-count:]):
        pieces = tuple(each if each in kept else each.move_to(()) for each in file.pieces)
        reader = cluster.members[1].checkpointer.files.create_reader()
        stripes = replace(file, pieces=pieces)
        assert reader.read_verified(stripes, 0, len(content), file.checksum) == content


class BlockedDisk:
    """Blocks the writes of one host, and records the pieces that are durable."""

    def __init__(self, host_number, error=None):
        self.directory_name, self.error = f"host-{host_number}", error
        self.is_released, self.synced_paths = threading.Event(), []

    def __call__(self, name, path=None, **context):
        if name == "commit.synced":
            self.synced_paths.append(path)
        if name == "commit.write" and self.directory_name in path.parts:
            self.is_released.wait()
            if self.error:
                raise self.error


@pytest.mark.parametrize("variant", ["unpaced", "paced", "failed disk"])
def test_other_stripes_finish_while_one_receiver_is_blocked(cluster, monkeypatch, variant):
    monkeypatch.setattr(piece_sender, "LINK_CHECK_SECONDS", 3600)
    cluster.begin_generation(range(12))
    content = np.random.default_rng(0).bytes(9 * 11 * MIB + 12345)  # Six parts per stripe.
    disk = BlockedDisk(5, OSError(errno.ENOSPC, "injected") if variant == "failed disk" else None)
    pace = CommitPace(math.inf, 1e12, 1e-6, time.monotonic() + 3600) if variant == "paced" else None
    with inject_faults(disk):
        try:
            future = begin_file(cluster, content, 3, pace)
            wait_until(lambda: len(disk.synced_paths) == 11, "the other pieces")
            assert not future.done()
        finally:
            disk.is_released.set()
        file = future.result()
    assert (file.data_stripe_count, len(file.pieces)) == ((8, 11) if disk.error else (9, 12))
    check_stripes(cluster, file, content)


def test_blocked_receiver_stops_the_others_when_it_has_the_whole_window(cluster, monkeypatch):
    monkeypatch.setattr(piece_sender, "LINK_CHECK_SECONDS", 3600)
    cluster.begin_generation(range(4))
    content, disk = np.random.default_rng(0).bytes(2 * 48 * MIB), BlockedDisk(2)
    activity = cluster.members[0].checkpointer.files.activity
    with inject_faults(disk):
        try:
            future = begin_file(cluster, content, 2)
            # Of 9 buffers, the blocked stripe keeps 7. Its receiver has accepted one more part.
            wait_until(lambda: activity.sent_bytes >= (8 + 8 + 1) * 4 * MIB, "a full window")
            with pytest.raises(TimeoutError):
                future.result(0.2)
            assert activity.sent_bytes == (8 + 8 + 1) * 4 * MIB
        finally:
            disk.is_released.set()
        check_stripes(cluster, future.result(), content)


def set_slowdowns(cluster, slowdowns):
    by_address = {cluster.hosts[number].server.address: each for number, each in slowdowns.items()}
    for host in cluster.members:
        host.checkpointer.files.receiver_slowdowns = by_address


@pytest.mark.parametrize("lost_numbers", [(0, 1, 2, 3), (0, 4, 7, 11)])
def test_commit_without_slow_receivers_survives_a_lost_third(tmp_path, lost_numbers):
    with CheckpointCluster(tmp_path) as cluster:
        cluster.begin_generation(range(12))
        set_slowdowns(cluster, {4: 3.0, 7: 2.5})
        cluster.train()
        assert not cluster.needs_commit
        for number in (4, 7):
            labels = {path.name.split("-")[3] for path in cluster.list_files(host=number)}
            assert labels == {"h4", "h7", "head"}
        cluster.destroy_hosts(*lost_numbers)
        cluster.begin_generation([each for each in range(12) if each not in lost_numbers])
        assert cluster.step == 1 and cluster.needs_commit
        cluster.commit()
        assert not cluster.needs_commit


@pytest.mark.parametrize("redundancy", ["auto", "copies"])
def test_reported_tolerance_without_a_slow_receiver_is_exact(tmp_path, redundancy):
    with CheckpointCluster(tmp_path, build_job(redundancy=redundancy)) as cluster:
        cluster.begin_generation(range(6))
        set_slowdowns(cluster, {2: 4.0})
        cluster.train(fraction=1.0)
        assert {path.name.split("-")[3] for path in cluster.list_files(host=2)} == {"h2", "head"}
        assert not cluster.needs_commit
        for numbers, loss_count in [(range(6), 2), ([0, 1, 2, 3, 4], 1), ([0, 1, 2, 3], 0)]:
            assert get_status_tolerance(cluster, numbers) == LossTolerance(loss_count)
            assert inspect_tolerance(cluster, numbers) == LossTolerance(loss_count)
        for numbers in itertools.combinations(range(6), 4):
            check_commit([cluster.directory / f"host-{each}" for each in numbers], cluster.head)


def test_slow_host_gets_a_stripe_if_other_disks_fail(cluster):
    def fail_stripes(name, path=None, **context):
        is_affected = name == "commit.create" and "-h0-" in path.name
        if is_affected and {"host-1", "host-2", "host-3"}.intersection(path.parts):
            raise OSError(errno.EROFS, "injected")

    cluster.begin_generation(range(6))
    set_slowdowns(cluster, {5: 3.0})
    with inject_faults(fail_stripes):
        cluster.train()
    addresses = {piece.address for piece in cluster.host_commits[0].segment.file.pieces}
    assert addresses == {cluster.hosts[number].server.address for number in (0, 4, 5)}


@pytest.mark.parametrize("host_count", [*range(1, 12), 16, 24, 25, 64])
def test_placements_satisfy_the_loss_policy_and_bound_the_received_bytes(cluster, host_count):
    cluster.begin_generation([0])
    locations, rng = cluster.members[0].checkpointer.locations, np.random.default_rng(host_count)
    addresses = [f"10.0.0.{index}:1" for index in range(host_count)]
    for has_domains, slow_fraction in itertools.product([False, True], [0.1, 0.3, 0.9]):
        domains = {each: f"rack{rng.integers(3)}" for each in addresses if has_domains}
        slowdowns = {each: rng.uniform(1, 6) for each in addresses if rng.random() < slow_fraction}
        policy, groups = build_loss_policy(addresses, domains), build_groups(addresses, domains)
        received_bytes, usual_bytes = dict.fromkeys(addresses, 0.0), {}
        for address, group in assign_groups(groups).items():
            holders, stripe_count = locations.choose_placement(group, True, None, slowdowns)
            assert holders[0] == address
            assert len(holders) - max(1, stripe_count) == group.loss_count
            assert policy.is_satisfied(stripe_count, [{each} for each in holders])
            size = len(group.addresses)
            usual_bytes[address] = (size - 1) / (size - group.loss_count)
            for holder in holders[1:]:
                received_bytes[holder] += 1 / stripe_count
        assert all(received_bytes[each] <= 1.601 * usual_bytes[each] for each in addresses)


@pytest.mark.parametrize(("usual_seconds", "is_checked"), [(0.0, True), (3600.0, False)])
def test_link_is_checked_only_for_a_call_that_is_slower_than_the_others(
    tmp_path, monkeypatch, usual_seconds, is_checked
):
    def block_write(name, **context):
        if name == "commit.write":
            has_started.set()
            is_released.wait()

    monkeypatch.setattr(piece_sender, "LINK_CHECK_SECONDS", 0)
    has_started, is_released = threading.Event(), threading.Event()
    locations = SimpleNamespace(track_write=contextlib.nullcontext, is_link_broken=lambda _: True)
    arguments = CommitDirectory(tmp_path), Piece("name", "a:1"), Cancellation(), locations
    with inject_faults(block_write), piece_sender.PieceSender(*arguments) as sender:
        try:
            sender.begin_append(bytes(MIB))
            has_started.wait()
            with pytest.raises(piece_sender.LinkError) if is_checked else contextlib.nullcontext():
                sender.check_operations(usual_seconds)
            assert sender.pending_count == 1
        finally:
            is_released.set()
