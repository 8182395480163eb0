"""Which losses of hosts a file survives, given the hosts that have each of its pieces.

Piece 0 is the full copy. The others are stripes, of which any `data_stripe_count` give the file.
"""

import functools
from collections import Counter
from collections.abc import Collection, Sequence, Set

Holders = Sequence[Set[str]]  # The addresses of each piece.


def count_missing_stripes(data_stripe_count: int, piece_indices: Collection[int]) -> int:
    """Return how many more stripes make a file readable from the pieces `piece_indices`."""
    if 0 in piece_indices:
        return 0
    return max(0, max(1, data_stripe_count) - len(piece_indices))


def list_remaining_pieces(holders: Holders, lost_addresses: Collection[str]) -> set[int]:
    lost = frozenset(lost_addresses)
    return {index for index, addresses in enumerate(holders) if not addresses <= lost}


def is_readable(
    data_stripe_count: int, holders: Holders, lost_addresses: Collection[str] = ()
) -> bool:
    piece_indices = list_remaining_pieces(holders, lost_addresses)
    return not count_missing_stripes(data_stripe_count, piece_indices)


def count_tolerated_losses(data_stripe_count: int, holders: Holders) -> int:
    """Return how many hosts of any choice can be lost, or -1 if the file is unreadable."""
    return len(find_smallest_fatal_loss(data_stripe_count, holders)) - 1


def find_smallest_fatal_loss(data_stripe_count: int, holders: Holders) -> frozenset[str]:
    """Return a smallest set of hosts without which the file is unreadable."""
    bits: dict[str, int] = {}  # By first occurrence, so that equal layouts share a cache entry.
    masks = tuple(
        sum(bits.setdefault(address, 1 << len(bits)) for address in sorted(addresses))
        for addresses in holders
    )
    loss_mask = search_fatal_mask(max(1, data_stripe_count), masks)
    return frozenset(address for address, bit in bits.items() if bit & loss_mask)


@functools.lru_cache(2**14)
def search_fatal_mask(data_stripe_count: int, piece_masks: tuple[int, ...]) -> int:
    """Branch and bound over the stripes that have several holders. Each host is one bit."""
    stripe_counts = Counter(piece_masks[1:])
    fatal_count = stripe_counts.total() - data_stripe_count + 1
    single_masks = [mask for mask, _ in stripe_counts.most_common() if mask.bit_count() == 1]
    shared_masks = [mask for mask in stripe_counts if mask.bit_count() > 1]
    best_mask = functools.reduce(int.__or__, piece_masks)
    pending, visited = [piece_masks[0]], set[int]()
    while pending:
        base_mask = loss_mask = pending.pop()
        if base_mask in visited or base_mask.bit_count() >= best_mask.bit_count():
            continue
        visited.add(base_mask)
        lost_count = sum(count for mask, count in stripe_counts.items() if not mask & ~base_mask)
        for mask in single_masks:
            if lost_count < fatal_count and mask & ~base_mask:
                loss_mask |= mask
                lost_count += stripe_counts[mask]
        if lost_count >= fatal_count:
            best_mask = min(best_mask, loss_mask, key=int.bit_count)
        pending += (base_mask | mask for mask in shared_masks)
    return best_mask
