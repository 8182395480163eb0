"""Commits survive the loss of a third of the hosts, or of a failure domain."""

import errno
import itertools
import threading

import pytest

from shardembed.checkpoint import coordinator, host_files
from shardembed.checkpoint.degraded_files import DegradedFiles
from shardembed.checkpoint.errors import CommitWriteError
from shardembed.checkpoint.inspection import describe_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy import file_reader
from shardembed.redundancy.policy import LossTolerance
from tests.checkpoint.test_redundancy import fail_disk
from tests.support.checkpoints import CheckpointCluster, build_job, flip_byte, inject_faults


def inspect_tolerance(cluster, numbers):
    cluster.list_files()
    with open_commit([str(cluster.directory / f"host-{number}") for number in numbers]) as commit:
        return describe_commit(commit)["loss_tolerance"]


def get_status_tolerance(cluster, numbers):
    domains = {cluster.hosts[each].server.address: cluster.domains.get(each) for each in numbers}
    tracker = cluster.members[0].checkpointer.tolerance_tracker
    inventories = [cluster.hosts[each].checkpointer.get_inventory() for each in numbers]
    instance_ids = {each.address: each.instance_id for each in inventories}
    return tracker.measure_tolerance(cluster.head, domains, instance_ids)


@pytest.mark.parametrize(("host_count", "loss_count"), [(7, 3), (12, 4), (24, 8), (27, 9)])
def test_contiguous_third_is_destroyed_twice(cluster, host_count, loss_count):
    cluster.begin_generation(range(host_count))
    cluster.train(fraction=1.0)
    for host, commit in zip(cluster.members[1:], cluster.host_commits[1:], strict=True):
        padding_bytes = host_count
        max_bytes = 1.5 * commit.segment.file.byte_count + padding_bytes
        assert host.checkpointer.files.activity.sent_bytes <= max_bytes
    for count in (loss_count, (host_count - loss_count) // 3):
        numbers = sorted(cluster.hosts, key=lambda number: cluster.hosts[number].server.address)
        cluster.destroy_hosts(*numbers[1 : 1 + count])
        cluster.begin_generation(list(cluster.hosts), is_full=True)
        assert cluster.needs_commit
        cluster.commit()
        assert not cluster.needs_commit


@pytest.mark.parametrize("is_manifest_striped", [False, True])
def test_any_third_leaves_a_head_and_a_manifest(cluster, monkeypatch, is_manifest_striped):
    if is_manifest_striped:
        monkeypatch.setattr(coordinator, "MAX_COPIED_MANIFEST_BYTES", 0)
    cluster.begin_generation(range(7))
    cluster.train()
    assert cluster.head.manifest.data_stripe_count == (4 if is_manifest_striped else 1)
    for survivors in itertools.combinations(range(7), 4):
        assert inspect_tolerance(cluster, survivors) == LossTolerance(0)


def test_one_disk_gives_only_the_recorded_tolerance(cluster):
    cluster.domains = dict(enumerate("abcabca"))
    cluster.begin_generation(range(7))
    cluster.train()
    with open_commit([str(cluster.directory / "host-0")]) as commit:
        description = describe_commit(commit)
    assert description["loss_tolerance"] is None
    assert description["recorded_loss_tolerance"] == LossTolerance(3, 1)


def test_commit_at_a_url_tolerates_all_hosts(tmp_path):
    with CheckpointCluster(tmp_path, build_job(url=str(tmp_path / "url"))) as cluster:
        cluster.begin_generation(range(4))
        cluster.train()
        assert get_status_tolerance(cluster, range(4)) == LossTolerance(4)
        with open_commit([str(tmp_path / "url"), str(tmp_path / "host-1")]) as commit:
            assert describe_commit(commit)["loss_tolerance"] == LossTolerance(4)


def test_head_on_too_few_disks_is_not_confirmed(cluster):
    def fail_heads(name, path=None, **context):
        if name == "commit.create" and "-head" in path.name and path.parts[-3] < "host-4":
            raise OSError(errno.ENOSPC, "injected")

    cluster.begin_generation(range(7))
    with inject_faults(fail_heads), pytest.raises(CommitWriteError, match="head"):
        cluster.train()


@pytest.mark.parametrize(("names", "host_count", "expected"), [("abc", 30, 5), ("ab", 8, 4)])
def test_declared_domain_is_destroyed(cluster, names, host_count, expected):
    numbers = range(host_count)
    cluster.domains = dict(zip(numbers, itertools.cycle(names)))
    cluster.begin_generation(numbers)
    cluster.train(fraction=1.0)
    assert get_status_tolerance(cluster, numbers) == LossTolerance(expected, 1)
    assert inspect_tolerance(cluster, numbers) == LossTolerance(expected, 1)
    survivors = [number for number in numbers if cluster.domains[number] != "b"]
    assert get_status_tolerance(cluster, survivors) == LossTolerance(0, 0)
    assert inspect_tolerance(cluster, survivors) == LossTolerance(0, 0)
    assert get_status_tolerance(cluster, survivors[:3]) is None
    cluster.destroy_hosts(*set(numbers) - set(survivors))
    cluster.begin_generation(survivors, is_full=True)


def test_files_of_a_smaller_cluster_gain_the_tolerance(cluster):
    cluster.begin_generation(range(4))
    cluster.train(fraction=1.0)
    cluster.begin_generation(range(10))
    assert cluster.needs_commit and get_status_tolerance(cluster, range(10)) == LossTolerance(2)
    cluster.commit()
    assert get_status_tolerance(cluster, range(10)) == LossTolerance(4)
    cluster.destroy_hosts(*range(4))
    cluster.begin_generation(range(4, 10), is_full=True)


def test_new_host_takes_the_lost_pieces_of_files_that_still_have_their_tolerance(cluster):
    cluster.domains = {number: f"{number:02}" for number in range(25)} | {25: "08"}  # The order.
    cluster.begin_generation(range(25))
    cluster.train(fraction=1.0)
    cluster.destroy_hosts(8)
    cluster.begin_generation([*range(8), 25, *range(9, 25)])
    coordinator, checkpointer = cluster.coordinator, cluster.members[0].checkpointer
    domains = {host.server.address: cluster.domains[n] for n, host in cluster.hosts.items()}
    arguments = (checkpointer, list(domains), domains, set(), lambda *_: (), coordinator.groups)
    failing_repair = DegradedFiles(*arguments)
    tolerant = [
        segment
        for segment in coordinator.manifest.segments
        if any(piece.is_missing for piece in segment.file.pieces)
        if not failing_repair.is_degraded(segment.file)
    ]
    assert tolerant and failing_repair.repair_segments(tolerant, cluster.head) == tolerant
    cluster.commit()
    stored_names = {path.name for path in cluster.list_files()}
    assert all(piece.name in stored_names for each in tolerant for piece in each.file.pieces)


def test_failed_disk_does_not_lower_the_tolerance(cluster):
    cluster.begin_generation(range(9))
    with fail_disk(2, "commit.write", errno.ENOSPC, "*.[1-9p]*"):
        cluster.train()
    assert inspect_tolerance(cluster, range(9)) == LossTolerance(3)


def test_restore_finds_several_corrupt_stripes(cluster):
    cluster.begin_generation(range(12))
    cluster.train(fraction=1.0)
    cluster.stop_hosts(*range(12))
    for suffix in ("full", "1of8", "5of8", "parity2"):
        flip_byte(cluster.list_files(f"*-h0-*.{suffix}")[0], 50)
    cluster.begin_generation(range(12))
    assert cluster.needs_commit


def test_restore_reads_only_from_members(cluster, monkeypatch):
    monkeypatch.setattr(file_reader, "MIN_HEDGE_SECONDS", 3600)
    read_hosts = set()

    def record_read(name, path=None, **context):
        is_verification = threading.current_thread().name == "commit-verify"
        if name == "commit.read" and path.match("*-h[0-9]*") and not is_verification:
            read_hosts.add(path.parts[-3])

    cluster.begin_generation(range(7))
    cluster.train(fraction=1.0)
    with inject_faults(record_read):
        cluster.begin_generation(range(4), is_full=True)
    assert read_hosts == {f"host-{number}" for number in range(4)}


def test_slow_read_from_a_member_is_hedged_before_its_timeout(cluster, monkeypatch):
    monkeypatch.setattr(host_files, "FAST_READ_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr(file_reader, "MIN_HEDGE_SECONDS", 0.05)
    is_blocked, is_released = threading.Event(), threading.Event()

    def block_read(name, path=None, **context):
        if name == "commit.read" and path.parts[-3] in ("host-1", "host-2", "host-3"):
            is_blocked.set()
            is_released.wait()

    cluster.begin_generation(range(7))
    cluster.train(fraction=1.0)
    file, reader = (
        cluster.host_commits[1].segment.file,
        cluster.members[0].checkpointer.files.create_reader(),
    )
    with inject_faults(block_read):
        try:
            content = reader.read_verified(file, 0, file.byte_count, file.checksum)
            assert is_blocked.wait(60)
        finally:
            is_released.set()
    assert content == cluster.list_files(file.name)[0].read_bytes()[: file.byte_count]
