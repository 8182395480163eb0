"""The pieces to add to one file, so that it satisfies a loss policy."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from shardembed.redundancy.groups import RedundancyGroup
from shardembed.redundancy.policy import LossPolicy
from shardembed.redundancy.tolerance import Holders, is_readable


class PieceAddition(NamedTuple):
    piece_index: int
    receiver: str


def plan_repair(
    data_stripe_count: int,
    holders: Holders,
    receivers: Sequence[str],
    policy: LossPolicy,
    loads: Mapping[str, float] | None = None,
    groups: Sequence[RedundancyGroup] = (),
) -> list[PieceAddition] | None:
    """Return the additions, in order. A piece that has no holder must be rebuilt from the others.

    Return None if the file is unreadable or `receivers` are too few. Of equal receivers, that with
    the least load is chosen. Lost pieces first go to the new hosts of the file's group in `groups`.
    """
    if not is_readable(data_stripe_count, holders):
        return None
    planned = [set(addresses) for addresses in holders]
    additions = list_group_additions(data_stripe_count, holders, receivers, groups)
    for addition in additions:
        planned[addition.piece_index].add(addition.receiver)
    if loads:
        receivers = sorted(receivers, key=(dict.fromkeys(receivers, 0.0) | dict(loads)).__getitem__)
    while (loss := policy.find_fatal_loss(data_stripe_count, planned)) is not None:
        index = choose_piece(data_stripe_count, planned, loss)
        # Pieces that share a host are lost together.
        piece_counts = Counter(address for addresses in planned for address in addresses)
        unused = (each for each in receivers if each not in loss and each not in piece_counts)
        receiver = find_least_correlated_host(unused, list(piece_counts), policy) or min(
            (each for each in receivers if each not in loss),
            key=piece_counts.__getitem__,
            default=None,
        )
        if receiver is None:
            return None
        planned[index].add(receiver)
        additions.append(PieceAddition(index, receiver))
    return additions


def list_group_additions(
    data_stripe_count: int,
    holders: Holders,
    receivers: Iterable[str],
    groups: Sequence[RedundancyGroup],
) -> list[PieceAddition]:
    """Each further set of hosts that shares a file is a further way to lose the commit."""
    if len(groups) <= 1 or data_stripe_count <= 1 or all(holders):
        return []
    addresses = set[str]().union(*holders)
    group = max(groups, key=lambda each: len(addresses.intersection(each.addresses)))
    if 2 * len(addresses.intersection(group.addresses)) <= len(group.addresses):
        return []  # The hosts were regrouped.
    new_addresses = sorted(set(group.addresses).intersection(receivers) - addresses)
    lost_indices = (index for index, each in enumerate(holders) if not each)
    return list(map(PieceAddition, lost_indices, new_addresses))


def choose_piece(data_stripe_count: int, holders: Holders, loss: frozenset[str]) -> int:
    """Return the index of a piece that does not survive `loss`."""
    if data_stripe_count <= 1:  # All pieces have the same payload, so none is rebuilt.
        return next(index for index, addresses in enumerate(holders) if addresses)
    if not holders[0]:
        return 0

    def get_rank(index: int) -> tuple[bool, int, int]:
        # Without further hosts, many copies of one stripe cost less than one copy of each.
        addresses = holders[index] - holders[0]
        colocated_count = sum(not addresses.isdisjoint(others) for others in holders)
        return bool(addresses), -len(addresses), -colocated_count

    return min((i for i in range(1, len(holders)) if holders[i] <= loss), key=get_rank)


def find_least_correlated_host(
    candidates: Iterable[str], holder_addresses: Sequence[str], policy: LossPolicy
) -> str | None:
    """Return the first candidate that shares a domain, then a third, with the fewest holders."""
    domain_counts: dict[str, int] = {}
    for domain in policy.domains:
        domain_counts |= dict.fromkeys(domain, len(domain.intersection(holder_addresses)))
    third_counts = [0] * (len(policy.ranks) + 1)  # The last is for hosts without a rank.
    for ranks, hosts in sorted(policy.iterate_thirds(holder_addresses), key=lambda e: len(e[1])):
        third_counts[ranks.start : ranks.stop] = [len(hosts)] * len(ranks)
    best, best_counts, min_counts = None, (math.inf, 0), (0, min(third_counts[:-1], default=0))
    for each in candidates:
        counts = domain_counts.get(each, 0), third_counts[policy.ranks.get(each, -1)]
        if counts < best_counts:
            best, best_counts = each, counts
            if counts <= min_counts:
                break
    return best
