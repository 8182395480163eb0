import contextlib
import errno
import itertools
import shutil
import threading
from collections import Counter

import pytest
from msgspec.structs import replace

from shardembed.checkpoint import host_files
from shardembed.checkpoint.errors import CommitUnavailableError, CommitWriteError
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy import byte_queue, locations, piece_sender, writer
from shardembed.checkpoint.redundancy.locations import Locations
from shardembed.errors import PeerError
from tests.support.checkpoints import (
    CheckpointCluster,
    build_job,
    build_row_wise_plan,
    flip_byte,
    inject_faults,
)


def check_two_host_tolerance(cluster, numbers):
    """Any two of the hosts `numbers` can be lost."""
    cluster.list_files()
    for kept in itertools.combinations(numbers, len(numbers) - 2):
        with open_commit([str(cluster.directory / f"host-{number}") for number in kept]) as commit:
            assert verify_commit(commit)["model_digest"] == cluster.head.model_digest


@pytest.mark.parametrize(
    ("host_count", "redundancy"), [(3, "auto"), (4, "copies"), (4, "parity"), (6, "parity")]
)
def test_commit_survives_any_two_lost_hosts(tmp_path, host_count, redundancy):
    with CheckpointCluster(tmp_path, build_job(redundancy=redundancy)) as cluster:
        cluster.begin_generation(range(host_count))
        cluster.train(2)
        check_two_host_tolerance(cluster, range(host_count))


def test_large_files_are_reconstructed_from_stripes(tmp_path):
    with CheckpointCluster(tmp_path, build_job(((50_000, 128),))) as cluster:
        cluster.begin_generation(range(4))
        cluster.train(fraction=1.0)
        cluster.destroy_hosts(0, 1)
        cluster.begin_generation([2, 3, 4])
        assert cluster.needs_commit


@pytest.mark.parametrize(("redundancy", "factor"), [("copies", 2), ("parity", 1.5)])
def test_traffic_of_each_redundancy(tmp_path, redundancy, factor):
    with CheckpointCluster(tmp_path, build_job(((4000, 128),), redundancy=redundancy)) as cluster:
        cluster.begin_generation(range(4))
        cluster.train(fraction=1.0)
        segment = cluster.host_commits[1].segment
        assert segment.file.byte_count < 0.85 * segment.row_bytes
        sent_bytes = cluster.members[1].checkpointer.files.activity.sent_bytes
        assert sent_bytes == pytest.approx(factor * segment.file.byte_count, abs=3)


def test_two_hosts_survive_the_loss_of_one(cluster):
    cluster.begin_generation([0, 1])
    cluster.train(2)
    cluster.destroy_hosts(0)
    cluster.begin_generation([1])
    cluster.commit()
    assert not cluster.needs_commit


def test_three_lost_hosts_give_a_message(cluster):
    cluster.begin_generation(range(4))
    cluster.train()
    cluster.destroy_hosts(1, 2, 3)
    with pytest.raises(CommitUnavailableError, match=r"step 1 cannot be restored.*-h1-.*last at"):
        cluster.begin_generation(range(4))


def test_next_commit_restores_redundancy_after_a_loss(cluster):
    cluster.begin_generation(range(5))
    cluster.train(2)
    cluster.destroy_hosts(1, 3)
    cluster.begin_generation([0, 2, 4, 5])
    assert cluster.needs_commit
    cluster.commit()
    assert not cluster.needs_commit
    check_two_host_tolerance(cluster, [0, 2, 4, 5])


def test_growth_from_one_host_adds_redundancy(cluster):
    cluster.begin_generation([0])
    cluster.train()
    cluster.begin_generation(range(3))
    assert cluster.needs_commit
    cluster.commit()
    check_two_host_tolerance(cluster, range(3))


def test_files_move_off_hosts_that_are_no_longer_members(cluster):
    cluster.begin_generation(range(4))
    cluster.train()
    cluster.begin_generation(range(3))
    cluster.commit()
    assert [path.name.split("-")[-1] for path in cluster.list_files(host=3)] == ["head"]


def test_intact_restart_needs_no_commit(cluster):
    cluster.begin_generation(range(4))
    cluster.train(2)
    cluster.stop_hosts(*range(4))
    cluster.begin_generation([3, 1, 0, 2])
    assert not cluster.needs_commit


def test_restore_does_not_wait_for_a_host_whose_pieces_are_redundant(cluster, monkeypatch):
    monkeypatch.setattr(host_files, "FAST_READ_TIMEOUT_SECONDS", 0.2)
    monkeypatch.setattr(Locations.get_store, "__defaults__", (3600,))
    is_blocked, is_released, finished_reads = threading.Event(), threading.Event(), []

    def block_reads(name, path=None, **context):
        if name == "commit.read" and "host-3" in path.parts and not path.match("*-head"):
            is_blocked.set()
            is_released.wait(60)
            finished_reads.append(path)

    cluster.begin_generation(range(4))
    cluster.train()
    with inject_faults(block_reads):
        try:
            # Host 3 is a member, so it is read, but has no shard to restore itself.
            plan = replace(build_row_wise_plan(cluster.layouts, 3), host_count=4)
            cluster.begin_generation(range(4), plan, is_full=True)
            assert is_blocked.is_set() and not finished_reads
        finally:
            is_released.set()


def test_restore_waits_for_a_slow_host_that_has_the_only_copy(cluster, monkeypatch):
    monkeypatch.setattr(host_files, "FAST_READ_TIMEOUT_SECONDS", 0.05)
    is_repeated, read_paths = threading.Event(), set()

    def block_first_read(name, path=None, **context):
        if name == "commit.read" and path.match("*-h0-*"):
            if path in read_paths:
                is_repeated.set()
            read_paths.add(path)
            is_repeated.wait()

    cluster.begin_generation([0])
    cluster.train()
    with inject_faults(block_first_read):
        cluster.begin_generation([1])
    assert is_repeated.is_set()


CORRUPTIONS = {
    "deleted": lambda path: path.unlink(),
    "truncated": lambda path: path.write_bytes(path.read_bytes()[:100]),
    "corrupt": lambda path: flip_byte(path, 50),
}


@pytest.mark.parametrize("corruption", CORRUPTIONS)
@pytest.mark.parametrize("pattern", ["*-h0-*.full", "*-h0-*.parity", "*manifest*.full"])
def test_verification_finds_corruption_and_commits_repair_it(cluster, corruption, pattern):
    cluster.begin_generation(range(4))
    cluster.train()
    assert not cluster.needs_commit
    CORRUPTIONS[corruption](cluster.list_files(pattern)[0])
    for host in cluster.members:
        host.checkpointer.maintainer.verify_files()
    assert cluster.needs_commit
    cluster.commit()
    if cluster.needs_commit:  # The first commit told the owner of the rows about the corruption.
        cluster.commit()
    assert not cluster.needs_commit
    check_two_host_tolerance(cluster, range(4))


@pytest.mark.parametrize("corruption", CORRUPTIONS)
@pytest.mark.parametrize("stripe", ["1of2", "2of2", "parity"])
def test_restore_reads_around_two_corrupt_pieces(cluster, corruption, stripe):
    cluster.begin_generation(range(4))
    cluster.train()
    cluster.stop_hosts(*range(4))
    for suffix in ("full", stripe):
        CORRUPTIONS[corruption](cluster.list_files(f"*-h0-*.{suffix}")[0])
    cluster.begin_generation(range(4))
    assert cluster.needs_commit


@pytest.mark.parametrize("corruption", CORRUPTIONS)
def test_corruption_without_another_copy_names_the_file(cluster, corruption):
    cluster.begin_generation([0])
    cluster.train()
    cluster.stop_hosts(0)
    (path,) = cluster.list_files("*-h0-*")
    CORRUPTIONS[corruption](path)
    with pytest.raises(CommitUnavailableError, match=path.name):
        cluster.begin_generation([0])


def test_directory_deleted_under_a_running_host_is_rewritten(cluster):
    cluster.begin_generation([0])
    cluster.train(2)
    cluster.list_files()
    shutil.rmtree(cluster.directory / "host-0" / "commits")
    cluster.commit()
    cluster.stop_hosts(0)
    cluster.begin_generation([0])
    assert cluster.head.step == 2


def fail_disk(host_number, point, code, pattern="*"):
    failed_paths = []

    def fail(name, path=None, **context):
        if name == point and f"host-{host_number}" in path.parts and path.match(pattern):
            assert path not in failed_paths, "a failed operation was retried"
            failed_paths.append(path)
            raise OSError(code, "injected")

    return inject_faults(fail)


def test_no_commit_is_made_on_too_few_disks_for_the_tolerance(tmp_path):
    with CheckpointCluster(tmp_path) as cluster, contextlib.ExitStack() as stack:
        cluster.begin_generation(range(7))  # They tolerate three losses.
        for number in range(3, 7):
            stack.enter_context(fail_disk(number, "commit.write", errno.ENOSPC, "*-h0-*"))
        with pytest.raises(CommitWriteError, match="no other disk"):
            cluster.train()


FAILURES = [
    ("commit.create", errno.EROFS),
    ("commit.write", errno.ENOSPC),
    ("commit.fsync", errno.EIO),
]


@pytest.mark.parametrize(("point", "code"), FAILURES)
def test_stripe_on_a_failing_disk_is_placed_elsewhere(cluster, point, code):
    cluster.begin_generation(range(4))
    with fail_disk(2, point, code, "*.[12p]*[2y1]"):
        cluster.train()
    assert not cluster.needs_commit
    check_two_host_tolerance(cluster, range(4))


class BrokenLinkClient:
    """Its calls of `address` are refused, or get no reply until their timeout or `is_ended`."""

    def __init__(self, client, address, is_refused):
        self.client, self.address, self.is_refused = client, address, is_refused
        self.is_ended = threading.Event()

    def call(self, address, *arguments, timeout):
        if address == self.address:
            self.is_ended.wait(0 if self.is_refused else timeout)
            raise PeerError("injected")
        return self.client.call(address, *arguments, timeout=timeout)


@pytest.mark.parametrize("is_refused", [False, True])
def test_stripe_behind_a_broken_link_is_placed_elsewhere(cluster, monkeypatch, is_refused):
    monkeypatch.setattr(piece_sender, "LINK_CHECK_SECONDS", 0.05)
    monkeypatch.setattr(locations, "PING_TIMEOUT_SECONDS", 1)
    cluster.begin_generation(range(5))
    sender, address = cluster.members[1].checkpointer.locations, cluster.members[3].server.address
    sender.client = BrokenLinkClient(sender.client, address, is_refused)
    try:
        cluster.train(2)
    finally:
        sender.client.is_ended.set()
    assert address not in {piece.address for piece in cluster.host_commits[1].segment.file.pieces}
    assert not cluster.needs_commit
    check_two_host_tolerance(cluster, range(5))


@pytest.mark.parametrize("is_refused", [False, True])
def test_copy_that_three_hosts_need_avoids_a_broken_link(cluster, monkeypatch, is_refused):
    monkeypatch.setattr(piece_sender, "LINK_CHECK_SECONDS", 0.05)
    monkeypatch.setattr(locations, "PING_TIMEOUT_SECONDS", 1)
    cluster.begin_generation(range(3))
    sender, address = cluster.members[1].checkpointer.locations, cluster.members[2].server.address
    sender.client = BrokenLinkClient(sender.client, address, is_refused)
    try:
        cluster.train(2)
    finally:
        sender.client.is_ended.set()
    check_two_host_tolerance(cluster, range(3))


def test_host_that_answers_on_no_route_keeps_its_stripe(cluster):
    cluster.begin_generation(range(5))
    sender, address = cluster.members[1].checkpointer.locations, cluster.members[3].server.address
    sender.client, sender.router = (BrokenLinkClient(sender.client, address, True) for _ in "ab")
    with pytest.raises(PeerError, match="injected"):
        cluster.train()


@pytest.mark.parametrize(("point", "code"), FAILURES)
def test_host_with_a_failing_disk_continues_after_one_recovery(cluster, point, code):
    cluster.begin_generation(range(4))
    cluster.train()
    with fail_disk(0, point, code):
        with pytest.raises(CommitWriteError, match=r"host-0|injected"):
            cluster.train()
        with pytest.raises(CommitWriteError):
            cluster.update_rows()
        cluster.begin_generation(range(4))
        assert cluster.step == 1
        cluster.train(2, fraction=1.0)
    check_two_host_tolerance(cluster, [1, 2, 3])


def test_commit_fails_while_too_few_disks_work(cluster):
    cluster.begin_generation(range(3))
    cluster.train()
    with fail_disk(1, "commit.write", errno.ENOSPC):
        for _ in range(2):
            with pytest.raises(CommitWriteError, match="injected"):
                cluster.train()
            cluster.begin_generation(range(3))
    cluster.train()
    assert cluster.head.sequence == 1
    check_two_host_tolerance(cluster, range(3))


def test_copy_that_the_disk_corrupts_is_not_sent_on(cluster):
    has_updated = threading.Event()

    def corrupt_copy(name, path=None, **context):
        if name == "commit.synced" and path.match("*-h0-*.full"):
            flip_byte(path, 10)
            has_updated.wait()  # From then on, stripes are read from the copy.

    cluster.begin_generation(range(2))
    cluster.update_rows()
    with inject_faults(corrupt_copy):
        cluster.take_snapshot()
        cluster.update_rows()
        has_updated.set()
        with pytest.raises(CommitWriteError, match="differ"):
            cluster.finish_commit()


@pytest.mark.parametrize("is_training", [False, True])
@pytest.mark.parametrize("has_small_blocks", [False, True])
def test_large_file_is_intact_after_a_late_stripe_failure(
    tmp_path, monkeypatch, is_training, has_small_blocks
):
    row_count = 90_000 if has_small_blocks else 300_000
    if has_small_blocks:
        monkeypatch.setattr(byte_queue, "MAX_BUFFERED_BYTES", 2**21)
        monkeypatch.setattr(writer, "get_block_bytes", lambda count: count * 2**20)
    write_counts = Counter()

    def fail_third_write(name, path=None, **context):
        if name == "commit.write" and path.match("*-h0-*.parity") and "host-3" in path.parts:
            write_counts[path] += 1
            if write_counts[path] == 3:
                raise OSError(errno.ENOSPC, "injected")

    with CheckpointCluster(tmp_path, build_job(((row_count, 128),))) as cluster:
        cluster.begin_generation(range(4))
        cluster.update_rows(1.0)
        with inject_faults(fail_third_write):
            cluster.take_snapshot()
            if is_training:
                cluster.update_rows(0.05)
            cluster.finish_commit()
        assert list(write_counts.values()) == [3]
        cluster.destroy_hosts(0, 1)
        cluster.begin_generation([2, 3])
