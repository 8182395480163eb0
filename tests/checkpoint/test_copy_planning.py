"""The copies that make a commit independent of leaving hosts."""

import itertools
import random

import pytest
from msgspec.structs import replace

from shardembed.checkpoint.assignment import PieceIndex, group_pieces
from shardembed.checkpoint.format.records import SHARED_ADDRESS, Piece, StoredFile
from shardembed.checkpoint.redundancy.copy_planning import CopyPlanner
from shardembed.checkpoint.redundancy.tolerance import is_readable
from shardembed.redundancy.groups import assign_groups, build_groups

FILE_BYTES = 6 * 10**8


def build_files(addresses, is_striped=True):
    """Return one file per host, placed as a commit places it."""
    files = []
    for address, group in assign_groups(build_groups(addresses, {})).items():
        holders = group.addresses if is_striped else group.addresses[: group.loss_count + 1]
        pieces = tuple(Piece(f"{address}.{i}", holder) for i, holder in enumerate(holders))
        stripe_count = len(holders) - max(1, group.loss_count)
        files.append(StoredFile(FILE_BYTES, 0, stripe_count, pieces, "cauchy"))
    return files


def apply_copies(listings, planner):
    for address, copies in planner.copies.items():
        for copy in copies:
            assert listings[copy.source_address][copy.name] == copy.size
            assert copy.name not in listings[address]
            listings[address][copy.name] = copy.size


def are_readable(files, listings, addresses):
    index = PieceIndex((address, listings[address]) for address in addresses)
    return all(is_readable(index.locate_file(file)) for file in files)


@pytest.mark.parametrize("seed", range(200))
def test_remaining_hosts_can_restore_and_then_lose_one_more(seed):
    rng = random.Random(seed)
    addresses = [f"host-{index}" for index in range(rng.randint(2, 14))]
    files = build_files(addresses, rng.choice([False, True]))
    listings = group_pieces(files)
    crashed = rng.sample(addresses, rng.randint(0, min(2, len(addresses) - 2)))
    for address in crashed:
        del listings[address]
    leaving = rng.sample(sorted(listings), rng.randint(1, len(listings) - 1))
    remaining = [a for a in listings if a not in leaving] + ["spare"] * rng.randint(0, 1)
    planner = CopyPlanner(listings, leaving, remaining)
    assert planner.protect_files(files, tolerates_loss=False)
    apply_copies(listings, planner)
    assert are_readable(files, listings, remaining)
    planner = CopyPlanner(listings, leaving, remaining)
    assert planner.protect_files(files, tolerates_loss=True)
    apply_copies(listings, planner)
    affected = [file for file in files if any(piece.address in leaving for piece in file.pieces)]
    for survivors in itertools.combinations(remaining, max(1, len(remaining) - 1)):
        assert are_readable(affected, listings, survivors)
    planner = CopyPlanner(listings, leaving, remaining)
    assert planner.protect_files(files, tolerates_loss=True) and not planner.copies


def test_one_leaving_host_needs_no_copy():
    addresses = list("abcdefgh")
    files = build_files(addresses)
    planner = CopyPlanner(group_pieces(files), ["a"], addresses[1:])
    assert planner.protect_files(files, tolerates_loss=True) and not planner.copies


def test_half_of_the_hosts_need_only_the_missing_stripes_spread_evenly():
    files = build_files(list("abcdefgh"))
    planner = CopyPlanner(group_pieces(files), "abcd", "efgh")
    assert planner.protect_files(files, tolerates_loss=False)
    sizes = [sum(copy.size for copy in planner.copies[address]) for address in "efgh"]
    assert sizes == pytest.approx([FILE_BYTES / 5] * 4)


def test_no_proof_without_a_receiver_or_with_too_few_pieces():
    files = build_files(list("abcde"))
    listings = group_pieces(files)
    assert not CopyPlanner(listings, "abc", []).protect_files(files, tolerates_loss=False)
    for address in "abc":
        del listings[address]
    planner = CopyPlanner(listings, "d", "e")
    assert not planner.protect_files(files, tolerates_loss=False)
    planner = CopyPlanner(listings, "d", "e")
    planner.protect_all_pieces()
    assert {copy.name for copy in planner.copies["e"]} == listings["d"].keys()


def test_shared_storage_needs_no_copy():
    (file,) = build_files(["a"])
    file = replace(file, data_stripe_count=1, pieces=(*file.pieces, Piece("url", SHARED_ADDRESS)))
    planner = CopyPlanner(group_pieces([file]), "a", "bc")
    assert planner.protect_files([file], tolerates_loss=True) and not planner.copies
