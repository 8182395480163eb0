"""Applies the loss policies of `shardembed.redundancy` to stored files."""

import itertools
from collections import Counter
from collections.abc import Collection, Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from shardembed.checkpoint.format.records import StoredFile
from shardembed.redundancy import tolerance
from shardembed.redundancy.groups import MIN_LOSS_COUNT, RedundancyGroup
from shardembed.redundancy.policy import LossPolicy
from shardembed.redundancy.repair import list_group_additions


class FileLayout(NamedTuple):
    """What determines the tolerance of a file. The files of one writer mostly share it."""

    data_stripe_count: int
    piece_addresses: tuple[tuple[str, ...], ...]

    def list_holders(self, addresses: Set[str]) -> list[set[str]]:
        """Return those of `addresses` that have each piece."""
        return [{each for each in piece if each in addresses} for piece in self.piece_addresses]


def get_layout(file: StoredFile, corrupt_names: Collection[str] = ()) -> FileLayout:
    if not corrupt_names:
        return FileLayout(file.data_stripe_count, file.piece_addresses)
    addresses = (() if piece.name in corrupt_names else piece.addresses for piece in file.pieces)
    return FileLayout(file.data_stripe_count, tuple(addresses))


def count_missing_stripes(file: StoredFile, piece_indices: Collection[int]) -> int:
    """Return how many more stripes make `file` readable from the pieces `piece_indices`."""
    return tolerance.count_missing_stripes(file.data_stripe_count, piece_indices)


def is_readable(file: StoredFile) -> bool:
    indices = [index for index, piece in enumerate(file.pieces) if not piece.is_missing]
    return not count_missing_stripes(file, indices)


def count_tolerated_losses(file: StoredFile) -> int:
    holders = [set(piece.addresses) for piece in file.pieces]
    return tolerance.count_tolerated_losses(file.data_stripe_count, holders)


def describe_missing_pieces(file: StoredFile) -> str:
    missing = [
        f"{piece.name} (last at {piece.address})" for piece in file.pieces if piece.is_missing
    ]
    return f"{len(missing)} of its {len(file.pieces)} pieces are missing: {', '.join(missing)}"


def has_full_redundancy(layout: FileLayout, member_addresses: Set[str], policy: LossPolicy) -> bool:
    """Return whether a file is as durable as one that these members would write now."""
    holders = layout.list_holders(member_addresses)
    # One or two members replace a file of more hosts, so that the others' pieces become obsolete.
    is_repaired = any(len(addresses) > 1 for addresses in holders)
    if policy.loss_count < MIN_LOSS_COUNT and not (all(holders) or is_repaired):
        return False
    return policy.is_satisfied(layout.data_stripe_count, holders)


def has_vacancy(
    layout: FileLayout, member_addresses: Set[str], groups: Sequence[RedundancyGroup]
) -> bool:
    """Return whether a file has lost a piece, and its group has a new host that can take it."""
    holders = layout.list_holders(member_addresses)
    return bool(list_group_additions(layout.data_stripe_count, holders, member_addresses, groups))


def drop_surplus_copies(
    file: StoredFile, member_addresses: Set[str], policy: LossPolicy
) -> StoredFile:
    """If the members protect `file` with copies of pieces, omit those that it does not need."""
    if policy.loss_count < MIN_LOSS_COUNT or not any(each.copy_addresses for each in file.pieces):
        return file
    holders = get_layout(file).list_holders(member_addresses)
    if not policy.is_satisfied(file.data_stripe_count, holders):
        return file
    # First the copies of hosts with several pieces go, and the originals last.
    piece_counts = Counter(itertools.chain(*holders))
    copies = sorted(
        (-piece_counts[address], address == file.pieces[index].address, index, address)
        for index, addresses in enumerate(holders)
        for address in addresses
    )
    for *_, index, address in copies:
        addresses = holders[index]
        if len(addresses) > 1:
            addresses.remove(address)
            if not policy.is_satisfied(file.data_stripe_count, holders):
                addresses.add(address)
    pieces = (
        piece.move_to([address for address in piece.addresses if address in addresses])
        for piece, addresses in zip(file.pieces, holders, strict=True)
    )
    return replace(file, pieces=tuple(pieces))
