"""Which losses of hosts a stored file survives, given the hosts that have each of its pieces."""

import itertools
from collections import Counter
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from shardembed.checkpoint.format.records import SHARED_ADDRESS, StoredFile

TOLERATED_LOSS_COUNT = 2


def count_missing_stripes(file: StoredFile, piece_indices: Collection[int]) -> int:
    """Return how many more stripes make `file` readable from the pieces `piece_indices`."""
    if 0 in piece_indices:
        return 0
    return max(0, max(1, file.data_stripe_count) - len(piece_indices))


def list_remaining_pieces(holders: Sequence[set[str]], lost_addresses: Collection[str]) -> set[int]:
    """`holders` has the addresses of each piece."""
    return {i for i, addresses in enumerate(holders) if addresses.difference(lost_addresses)}


def list_losses(holders: Sequence[set[str]], loss_count: int) -> list[tuple[str, ...]]:
    """Return each combination of `loss_count` hosts with a piece, or of all if there are fewer."""
    addresses = sorted(set().union(*holders) - {SHARED_ADDRESS})
    return list(itertools.combinations(addresses, min(loss_count, len(addresses))))


def survives_losses(
    file: StoredFile,
    holders: Sequence[set[str]] | None = None,
    loss_count: int = TOLERATED_LOSS_COUNT,
) -> bool:
    """Return whether `file` is readable after the loss of any `loss_count` hosts."""
    holders = holders or [set(piece.addresses) for piece in file.pieces]
    return not any(
        count_missing_stripes(file, list_remaining_pieces(holders, lost_addresses))
        for lost_addresses in list_losses(holders, loss_count)
    )


def drop_surplus_copies(file: StoredFile, member_addresses: set[str]) -> StoredFile:
    """If the members protect `file` with copies of pieces, omit those that it does not need."""
    if not any(piece.copy_addresses for piece in file.pieces):
        return file
    holders = [member_addresses & {*piece.addresses} for piece in file.pieces]
    if not survives_losses(file, holders):
        return file
    # The copies go before the originals, and first those of hosts with several pieces.
    piece_counts = Counter(itertools.chain(*holders))
    copies = sorted(
        (address == file.pieces[index].address, -piece_counts[address], index, address)
        for index, addresses in enumerate(holders)
        for address in addresses
    )
    for *_, index, address in copies:
        addresses = holders[index]
        if len(addresses) > 1:
            addresses.remove(address)
            if not survives_losses(file, holders):
                addresses.add(address)
    pieces = (
        piece.move_to([address for address in piece.addresses if address in addresses])
        for piece, addresses in zip(file.pieces, holders, strict=True)
    )
    return replace(file, pieces=tuple(pieces))
