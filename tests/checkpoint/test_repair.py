"""The repair of lost pieces by copies, without a rewrite of rows."""

import errno
import itertools
import math
import random
import threading

import pytest

from shardembed.checkpoint.assignment import PieceIndex, group_pieces
from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from shardembed.checkpoint.redundancy.copy_planning import CopyPlanner
from shardembed.checkpoint.redundancy.tolerance import drop_surplus_copies
from shardembed.errors import PeerError
from shardembed.redundancy.policy import build_loss_policy
from tests.checkpoint.test_copy_planning import (
    FILE_BYTES,
    apply_copies,
    are_readable,
    build_files,
)
from tests.checkpoint.test_redundancy import check_two_host_tolerance, fail_disk
from tests.support.checkpoints import CheckpointCluster, build_job, flip_byte, inject_faults

SURVIVORS = [0, 1, 3, 4, 5]


def repair_listings(files, listings, addresses):
    """Return the copied bytes of each file."""
    planner = CopyPlanner({address: listings[address] for address in addresses}, (), addresses)
    byte_counts = [planner.repair_file(file) for file in files]
    for address, rebuilds in planner.rebuilds.items():
        for rebuild in rebuilds:
            assert not rebuild.piece_index or rebuild.file.name in listings[address]
            copy = rebuild.build_copy(address)
            listings[address][copy.name] = copy.size
    apply_copies(listings, planner)
    if planner.rebuilds:  # Stripes are computed from a rebuilt full copy in the next round.
        repair_listings(files, listings, addresses)
    return byte_counts


@pytest.mark.parametrize("seed", range(60))
def test_repaired_files_survive_any_third_also_without_surplus_copies(seed):
    rng = random.Random(seed)
    addresses = [f"host-{index}" for index in range(rng.randint(4, 12))]
    files = build_files(addresses, rng.choice([False, True, True]))
    listings = group_pieces(files)
    for round_index in range(3):
        addresses += [f"spare-{round_index}"] * (len(addresses) == 3 or rng.random() < 0.4)
        for address in rng.sample(addresses, rng.randint(1, min(2, len(addresses) - 3))):
            addresses.remove(address)
        assert None not in repair_listings(files, listings, addresses)
        index = PieceIndex((address, listings[address]) for address in addresses)
        policy = build_loss_policy(addresses, {})
        files = [
            drop_surplus_copies(index.locate_file(each), {*addresses}, policy) for each in files
        ]
        listings = group_pieces(files)
        loss_count = max(2, math.ceil(len(addresses) / 3))
        for survivors in itertools.combinations(addresses, len(addresses) - loss_count):
            assert are_readable(files, listings, survivors)
        assert set(repair_listings(files, listings, addresses)) == {0}


def test_lost_stripe_is_copied_once_per_tolerated_loss_and_the_links_have_even_loads():
    files = build_files(list("abcdefgh"))[1:]
    listings = group_pieces(files)
    stored_bytes = sum(listings["b"].values())
    byte_counts = repair_listings(files, listings, list("bcdefgh"))
    assert byte_counts == pytest.approx([FILE_BYTES * 3 / 5] * 7)
    # Includes the rebuilt stripe, which is not sent. The mean is 0.8, and a stripe is 0.2.
    assert max(sum(listings[each].values()) for each in "bcdefgh") < stored_bytes + 1.1 * FILE_BYTES


def test_replacement_receives_only_the_pieces_of_the_lost_host():
    files = build_files(list("abcdefgh"))
    listings = group_pieces(files)
    byte_counts = repair_listings(files, listings, list("bcdefghi"))
    assert byte_counts == pytest.approx([FILE_BYTES, *[FILE_BYTES / 5] * 7])
    assert listings["i"] == listings["a"]


def test_too_few_receivers_give_the_highest_possible_tolerance():
    files = build_files(["a"])
    planner = CopyPlanner(group_pieces(files) | {"b": {}, "c": {}}, (), ["a", "b"])
    assert planner.repair_file(files[0]) is None
    assert list(planner.copies) == ["b"]


@pytest.fixture
def degraded(tmp_path):
    """Host 2 of 6 has been lost, and nothing has been committed since."""
    with CheckpointCluster(tmp_path, build_job(((3000, 64), (50, 3)))) as cluster:
        cluster.begin_generation(range(6))
        cluster.train(fraction=1.0)
        cluster.destroy_hosts(2)
        cluster.begin_generation(SURVIVORS)
        assert cluster.needs_commit
        yield cluster


def list_written_segments(cluster):
    return [commit.segment for commit in cluster.host_commits if commit.segment]


def check_repaired(cluster, numbers):
    assert not cluster.needs_commit and cluster.coordinator.is_redundant
    check_two_host_tolerance(cluster, numbers)
    with open_commit([str(cluster.directory)]) as commit:
        assert verify_commit(commit)["problems"] == []


def test_commit_after_a_loss_rewrites_only_rows_whose_full_copy_was_lost(degraded):
    total_bytes = sum(segment.row_bytes for segment in degraded.coordinator.manifest.segments)
    degraded.commit()
    assert sum(item.row_bytes for item in list_written_segments(degraded)) < total_bytes / 5
    check_repaired(degraded, SURVIVORS)
    degraded.stop_hosts(*SURVIVORS)
    degraded.begin_generation(SURVIVORS)
    degraded.train()
    check_repaired(degraded, SURVIVORS)


@pytest.mark.parametrize("seed", range(3))
def test_successive_losses_and_replacements_keep_the_tolerance(tmp_path, seed):
    rng, numbers = random.Random(seed), list(range(6))
    with CheckpointCluster(tmp_path, build_job(((1000, 64),)), seed) as cluster:
        cluster.begin_generation(numbers)
        cluster.train(fraction=1.0)
        for spare in range(6, 9):
            cluster.destroy_hosts(lost := rng.choice(numbers))
            numbers = [number for number in numbers if number != lost] + [spare] * (spare % 2)
            cluster.begin_generation(numbers)
            cluster.train(fraction=0.05)
            check_repaired(cluster, numbers)


def test_large_stripes_are_rebuilt(tmp_path):
    with CheckpointCluster(tmp_path, build_job(((120_000, 128),))) as cluster:
        cluster.begin_generation(range(5))
        cluster.train(fraction=1.0)
        cluster.destroy_hosts(4)
        cluster.begin_generation([0, 1, 2, 3, 5])
        cluster.commit()
        assert not list_written_segments(cluster)
        cluster.destroy_hosts(0, 2)
        cluster.begin_generation([1, 3, 5], is_full=True)


def test_mostly_replaced_segments_are_rewritten(tmp_path):
    with CheckpointCluster(tmp_path, build_job(((3000, 64),))) as cluster:
        cluster.begin_generation(range(5))
        cluster.train(fraction=0.5)
        cluster.train(fraction=0.85)
        cluster.destroy_hosts(4)
        cluster.begin_generation(range(4))
        cluster.commit()
        assert {segment.sequence for segment in cluster.coordinator.manifest.segments} == {1, 2}
        check_repaired(cluster, range(4))


def list_duplicates(cluster):
    paths = sorted(cluster.list_files("*-h[0-9]*"), key=lambda path: path.name)
    groups = [list(group) for _, group in itertools.groupby(paths, lambda path: path.name)]
    return [group for group in groups if len(group) > 1]


@pytest.mark.parametrize("copy_index", [0, 1])
def test_corrupt_copy_is_read_from_the_other_one(degraded, copy_index):
    degraded.commit()
    degraded.stop_hosts(*SURVIVORS)
    paths = next(group for group in list_duplicates(degraded) if "-h0-" in group[0].name)
    degraded.destroy_hosts(0)
    for path in paths[copy_index].parent.glob("*-h0-*"):
        flip_byte(path, 50)
    degraded.begin_generation(SURVIVORS[1:])


def test_deleted_copy_is_reported_and_repaired(degraded):
    degraded.commit()
    path = list_duplicates(degraded)[0][0]
    path.unlink()
    with open_commit([str(degraded.directory)]) as commit:
        assert verify_commit(commit)["problems"] == [f"{path.name} is missing"]
    for _ in range(2):
        degraded.commit()
    check_repaired(degraded, SURVIVORS)


def test_corrupt_full_copy_gives_no_stripe(degraded):
    flip_byte(degraded.list_files("*-h0-*.full")[0], 50)
    degraded.commit()
    check_two_host_tolerance(degraded, SURVIVORS)  # The stripes have replaced the full copy.
    degraded.commit()
    check_repaired(degraded, SURVIVORS)


def test_copies_avoid_a_failing_disk(degraded):
    with fail_disk(3, "commit.write", errno.ENOSPC, "*-h[1245]-*.tmp"):
        degraded.commit()
    check_repaired(degraded, SURVIVORS)


@pytest.mark.parametrize("is_rebuild", [True, False])
@pytest.mark.parametrize("lost", [0, 4])
def test_second_loss_between_the_phases_of_a_repair(degraded, is_rebuild, lost):
    def interrupt_repair(name, **context):
        if name == "commit.pieces_copied" and context["is_rebuild"] == is_rebuild:
            raise PeerError("injected")

    with inject_faults(interrupt_repair), pytest.raises(PeerError, match="injected"):
        degraded.commit()
    degraded.destroy_hosts(lost)
    numbers = [number for number in SURVIVORS if number != lost]
    degraded.begin_generation(numbers)
    degraded.commit()
    check_repaired(degraded, numbers)


def test_copies_are_deleted_when_the_lost_host_returns(tmp_path):
    def interrupt_commit(name, path=None, **context):
        if name == "commit.create" and path.match("*-manifest-*"):
            raise PeerError("injected")

    with CheckpointCluster(tmp_path, build_job(((3000, 64),))) as cluster:
        cluster.begin_generation(range(6))
        cluster.train(fraction=1.0)
        cluster.stop_hosts(2)
        cluster.begin_generation(SURVIVORS)
        with inject_faults(interrupt_commit), pytest.raises(PeerError, match="injected"):
            cluster.commit()
        assert list_duplicates(cluster)
        cluster.begin_generation(range(6))
        assert not cluster.needs_commit
        assert list_duplicates(cluster)  # A view of the same head may predate the copies.
        cluster.train()
        assert not list_duplicates(cluster)
        check_repaired(cluster, range(6))


def test_first_commit_after_a_loss_is_redundant_with_leaving_members(degraded):
    degraded.signal_hosts(*SURVIVORS[1:])
    degraded.commit()
    check_repaired(degraded, SURVIVORS)


def test_generation_counts_no_piece_that_a_pending_deletion_removes(tmp_path):
    may_delete = threading.Event()

    def block_deletion(name, path=None, **context):
        if name == "commit.delete" and "host-2" in path.parts:
            may_delete.wait()

    with CheckpointCluster(tmp_path, build_job(((3000, 64),))) as cluster:
        cluster.begin_generation(range(6))
        cluster.train(fraction=1.0)
        cluster.begin_generation(SURVIVORS, spares=[2])
        with inject_faults(block_deletion):
            try:
                cluster.commit()  # Its copies replace the pieces of host 2.
                cluster.begin_generation(range(6))
            finally:
                may_delete.set()
        cluster.list_files()
        check_two_host_tolerance(cluster, range(6))
