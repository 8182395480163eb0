"""Keeps redundancy groups stable while hosts join and leave.

Each further set of hosts that shares a file is a further way for random losses to destroy a commit.
"""

import math
from collections.abc import Collection, Sequence

from shardembed.redundancy.groups import (
    MAX_MEAN_GROUP_SIZE,
    Domains,
    RedundancyGroup,
    build_groups,
    get_loss_count,
)
from shardembed.redundancy.policy import LossPolicy, build_loss_policy

# A group that keeps its hosts may need this many more parity stripes for a contiguous third.
MAX_EXTRA_LOSS_COUNT = 3
MAX_GROUP_SIZE = MAX_MEAN_GROUP_SIZE + 1


def is_safe(group: RedundancyGroup, policy: LossPolicy) -> bool:
    """Any of its hosts can be the writer, so none counts as the holder of a full copy."""
    holders = [set(), *({each} for each in group.addresses)]
    return policy.is_satisfied(len(group.addresses) - group.loss_count, holders)


def refill_groups(
    addresses: Collection[str], previous_groups: Sequence[RedundancyGroup], policy: LossPolicy
) -> list[RedundancyGroup] | None:
    """Keep each host in its group, and put new hosts where others have left, or groups are small.

    Return None if the number of groups must change, or one would be unsafe or too expensive.
    """
    if not 1 < len(previous_groups) == math.ceil(len(addresses) / MAX_MEAN_GROUP_SIZE):
        return None
    members = set(addresses)
    hosts = [[each for each in group.addresses if each in members] for group in previous_groups]
    sizes = [len(group.addresses) for group in previous_groups]
    for address in sorted(members.difference(*hosts)):
        ranks = [(len(each) >= size, len(each)) for each, size in zip(hosts, sizes, strict=True)]
        hosts[ranks.index(min(ranks))].append(address)
    groups = []
    for each in hosts:
        min_count = get_loss_count(len(each))
        counts = range(min_count, min(min_count + MAX_EXTRA_LOSS_COUNT, len(each) // 2) + 1)
        options = (RedundancyGroup(tuple(each), count) for count in counts)
        group = next((option for option in options if is_safe(option, policy)), None)
        if group is None or len(each) > MAX_GROUP_SIZE:
            return None
        groups.append(group)
    return groups


def update_groups(
    addresses: Collection[str], domains: Domains, previous_groups: Sequence[RedundancyGroup]
) -> list[RedundancyGroup]:
    """Refill the previous groups, or keep those that are whole and safe and regroup the others.

    If those give an unsafe group, more and more of the kept groups are regrouped with them.
    """
    policy, members = build_loss_policy(addresses, domains), set(addresses)
    if refilled := refill_groups(addresses, previous_groups, policy):
        return refilled

    def is_usable(group: RedundancyGroup) -> bool:
        return (
            members.issuperset(group.addresses)
            and group.loss_count == get_loss_count(len(group.addresses))
            and is_safe(group, policy)
        )

    kept, released_count = list(filter(is_usable, previous_groups)), 1
    while len(kept) > 1:
        grouped = {address for group in kept for address in group.addresses}
        new_groups = build_groups([each for each in addresses if each not in grouped], domains)
        if all(map(is_usable, new_groups)):
            return kept + new_groups
        kept, released_count = kept[:-released_count], released_count + 1
    return build_groups(addresses, domains)
